"""A PyNN script gets the network and the data that it asked for, or an error."""

import tempfile
import warnings
from pathlib import Path

import myelin
import myelin.nwb
import myelin.pynn as sim
import neo
import numpy as np
import pynwb
import pytest
from lab import Lab
from pynn_helpers import cells_of, fresh_network, trains, voltage  # noqa: F401
from robots import LOCKSTEP, start_run
from small_models import ring
from verdict import promise

UNSUPPORTED = (ValueError, NotImplementedError)


def stdp(w_max, timing=None, **synapse):
    return sim.STDPMechanism(
        sim.SpikePairRule(**timing or {}), sim.AdditiveWeightDependence(w_max=w_max), **synapse
    )


def weights(projection):
    return projection.get("weight", "list", with_address=False)


def train_by_pairing(duration, connector, rule):
    inputs = sim.Population(3, sim.SpikeSourceArray(spike_times=np.arange(10.0, duration, 50)))
    teacher = sim.Population(1, sim.SpikeSourceArray(spike_times=np.arange(15.0, duration, 50)))
    cell = sim.Population(1, sim.IF_curr_delta())
    sim.Projection(teacher, cell, sim.AllToAllConnector(), sim.StaticSynapse(weight=50))
    plastic = sim.Projection(inputs, cell, connector, rule)
    sim.run(duration)
    return plastic


def test_growing_an_assembly_does_not_change_an_earlier_projection():
    stimulus = sim.Population(1, sim.SpikeSourceArray(spike_times=[10.0]))
    excitatory, inhibitory, other = (cells_of(2) for _ in range(3))
    cells = excitatory + inhibitory
    weights(sim.Projection(stimulus, cells, sim.AllToAllConnector(), sim.StaticSynapse(weight=10, delay=1)))
    try:
        cells += other
        cells.record("spikes")
        sim.run(50)
    except UNSUPPORTED:
        return
    assert excitatory.mean_spike_count() > 0
    with promise():
        assert other.mean_spike_count() == 0


def test_an_old_projection_gives_its_learnt_weights_or_an_error_after_setup():
    connector = sim.FromListConnector([(0, 0), (1, 0), (2, 0)])
    plastic = train_by_pairing(300, connector, stdp(1, {"A_plus": 0.05}, weight=0.2, delay=1))
    learnt = weights(plastic)
    assert min(learnt) >= 0.3
    sim.end()
    sim.setup(timestep=1.0, threads=1)
    try:
        again = weights(plastic)
    except UNSUPPORTED:
        return
    with promise():
        assert np.allclose(again, learnt), again


def test_many_spike_times_can_be_set_between_runs():
    sources = sim.Population(1000, sim.SpikeSourceArray(spike_times=[]))
    sources.record("spikes")
    sim.run(10)
    with promise(ValueError):
        sources.set(spike_times=[np.arange(20.0, 50_020, 20) + index % 7 for index in range(1000)])
        sim.run(100)
        assert sources.mean_spike_count() == 5


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_long_trainings_weights_can_be_read_after_its_end():
    channels = sim.Population(64, sim.SpikeSourceArray(spike_times=[]))
    plastic = sim.Projection(channels, cells_of(5), sim.AllToAllConnector(), stdp(0.3, weight=0.15, delay=2))
    for _ in range(145):  # each sample is cut short by the next, to save time
        channels.set(spike_times=sim.get_current_time() + np.arange(1.0, 40_000, 20))
        sim.run(40)
    sim.end()
    with promise(ValueError, RuntimeError):
        assert abs(np.mean(weights(plastic)) - 0.15) > 1e-4


def weights_of_which_a_quarter_exceed(w_max):
    weight = sim.RandomDistribution("normal", (0.9 * w_max, 0.15 * w_max), rng=sim.NumpyRNG(1))
    rule = stdp(w_max, {"A_plus": 0, "A_minus": 0}, weight=weight, delay=1)
    return sim.Projection(cells_of(50), cells_of(50), sim.AllToAllConnector(), rule)


def test_weights_past_their_bound_are_not_clipped_in_silence():
    try:
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always", UserWarning)
            plastic = weights_of_which_a_quarter_exceed(0.01)
            sim.run(1)
        clipped = np.isclose(weights(plastic), 0.01, rtol=1e-6).mean()
    except (ValueError, sim.errors.ConnectionError):
        return
    with promise():
        assert clipped <= 0.1 or warned


def test_weights_that_are_read_after_raising_their_bound_are_those_simulated():
    try:
        plastic = weights_of_which_a_quarter_exceed(0.01)
        plastic.get("weight", "array")
        plastic.set(w_max=0.04)
        told = plastic.get("weight", "array")
        sim.run(1)
        simulated = plastic.get("weight", "array")
    except (ValueError, sim.errors.ConnectionError):
        return
    with promise():
        np.testing.assert_allclose(told, simulated, rtol=1e-3, atol=1e-8)


def test_weights_learnt_up_to_their_bound_can_be_set_again():
    rule = stdp(0.1, {"A_plus": 0.1, "A_minus": 0.01}, weight=0.05, delay=1)
    plastic = train_by_pairing(1000, sim.AllToAllConnector(), rule)
    learnt = plastic.get("weight", "array")
    assert learnt.min() > 0.05
    sim.reset()
    with promise(ValueError):
        plastic.set(weight=learnt)
        sim.run(5)
        assert np.allclose(plastic.get("weight", "array"), learnt, rtol=1e-5)


def test_a_new_sampling_interval_does_not_thin_what_was_recorded():
    def times_of_the_first_100_ms():
        return {
            round(float(time))
            for signal in cell.get_data("v").segments[0].analogsignals
            for time, value in zip(signal.times.magnitude, signal.magnitude[:, 0])
            if time <= 100 and not np.isnan(value)
        }

    cell = cells_of(1, i_offset=1)
    cell.record("v")
    sim.run(100)
    cell.record(None)
    before = times_of_the_first_100_ms()
    assert len(before) == 101
    try:
        cell.record("v", sampling_interval=10)
    except UNSUPPORTED:
        return
    sim.run(100)
    with promise():
        assert times_of_the_first_100_ms() >= before


def test_recording_to_a_neo_io_writes_the_file():
    try:
        cells_of(2, i_offset=1).record("spikes", to_file=neo.io.PickleIO("spikes.pkl"))
    except (TypeError, *UNSUPPORTED):
        return
    sim.run(100)
    sim.end()
    with promise():
        assert Path("spikes.pkl").exists()
        written = neo.io.PickleIO("spikes.pkl").read_block().segments[0].spiketrains
        assert [len(train) for train in written] == [3, 3]


def test_repeated_plastic_synapses_keep_their_own_weights():
    rows = [(0, 0, weight, 1) for weight in (1, 0, 0.02, 0.5, 0.01, 0.9)]
    plastic = sim.Projection(cells_of(1), cells_of(1), sim.FromListConnector(rows), stdp(1))
    before = weights(plastic)
    sim.run(5)
    with promise():
        assert np.allclose(before, weights(plastic), atol=1e-5), weights(plastic)


@pytest.mark.parametrize("kind", ["tsodyks", "stdp"])
def test_a_saved_plastic_projection_can_be_loaded(kind):
    def connect(connector):
        sim.setup(timestep=1.0)
        synapse = {"weight": 0.05, "delay": 2}
        rule = stdp(0.1, **synapse) if kind == "stdp" else sim.TsodyksMarkramSynapse(U=0.2, **synapse)
        return sim.Projection(cells_of(4), cells_of(4), connector, rule)

    first = connect(sim.FixedProbabilityConnector(0.5))
    first.save("all", "saved.txt")
    saved = first.get(["weight", "delay"], "list")
    with promise(ValueError):
        assert np.allclose(
            saved, connect(sim.FromFileConnector("saved.txt")).get(["weight", "delay"], "list")
        )


def test_a_new_v_reset_does_not_move_a_refractory_cell():
    cell = cells_of(1, i_offset=1, tau_refrac=10)  # fires at 28 ms
    cell.record(["v", "spikes"])
    sim.run(31)
    cell.set(v_reset=-55)
    sim.run(69)
    with promise():  # as NEST's iaf_psc_exp has it
        assert voltage(cell)[36, 0] == pytest.approx(-65, abs=0.05)
        assert trains(cell) == [[28, 66, 90]]


def test_nwb_takes_a_sensor_of_spikes_that_was_quiet():
    model = myelin.Model()
    skin = model.module("body").population("skin", 16, "SpikeSourceArray")
    model.sensor("bumper", skin, kind="spikes", deadline=5, delay=20)
    with myelin.start(model, "run", 200, **LOCKSTEP) as job, job.connect() as run:
        for tick in range(200):
            run.step(1, {"bumper": np.array([1, 2] if tick >= 150 else [], int)})

    with myelin.connect("run") as run, promise(KeyError):
        myelin.nwb.write(run, "run.nwb", stop=100)
        assert pynwb.validate(path="run.nwb") == []


def test_a_long_step_current_reaches_scattered_cells():
    cells = cells_of(1000)
    times = np.arange(1.0, 1601)
    sim.StepCurrentSource(times=times, amplitudes=1 + np.sin(times / 50) / 3).inject_into(cells[::2])
    cells.record("spikes")
    with promise(ValueError):
        sim.run(1600)
        assert cells[::2].mean_spike_count() > 10


def test_a_cluster_that_was_not_told_of_the_end_can_still_be_stopped(cli, wired, monkeypatch):
    lab = wired(3).start()
    monkeypatch.setattr(tempfile, "tempdir", str(cli.folder))
    sim.setup(timestep=1.0, cluster="cluster.toml")
    cells_of(2)
    sim.run(100)
    lab.network.cut(["desk"], lab.listed)
    with promise(), pytest.raises(myelin.RunError, match="myelin stop"):
        sim.end()
    lab.network.heal()

    (folder,) = Path().glob("myelin-pynn-*/run")
    cli("stop", folder)
    sim.setup(timestep=1.0, cluster="cluster.toml")
    cells_of(2)
    assert sim.run(10) == 10
    sim.end()


def test_a_run_that_cannot_start_says_why(cli):
    Lab(cli).start()
    start_run(cli, ring(3))
    cli.wait_for_saved("run", 100)
    sim.setup(timestep=1.0, cluster="cluster.toml")
    cells_of(2)
    with promise(), pytest.raises(myelin.RunError, match="another run is in progress"):
        sim.run(100)


@pytest.mark.parametrize("weight", [-1.0, np.array([[-1.0, -2.0]]), np.array([[1.0, -2.0]])], ids=str)
def test_a_depressing_synapse_has_the_time_constant_of_its_sign(weight):
    def voltages(weight, first_weight, **time_constants):
        sim.setup(timestep=1.0, threads=1)
        source = sim.Population(1, sim.SpikeSourceArray(spike_times=np.arange(10.0, 300, 20)))
        cells = cells_of(2, **time_constants)
        synapse = sim.TsodyksMarkramSynapse(U=0.5, tau_rec=50, delay=1, weight=first_weight)
        sim.Projection(source, cells, sim.AllToAllConnector(), synapse).set(weight=weight)
        cells.record("v")
        sim.run(300)
        return voltage(cells)

    together = voltages(weight, 0, tau_syn_E=[2, 3], tau_syn_I=30)
    for cell, own in enumerate(np.broadcast_to(weight, (1, 2))[0]):
        alone = voltages(own, own, tau_syn_E=2 + cell, tau_syn_I=30)
        with promise():
            assert np.abs(together[:, cell] - alone[:, cell]).max() < 0.001
