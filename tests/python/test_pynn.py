"""`myelin.pynn`, used as PyNN scripts use a backend."""

import subprocess
import sys
from pathlib import Path

import myelin
import myelin.pynn as sim
import numpy as np
import pytest
from pyNN import mock
from pynn_helpers import (
    cells_of,
    fresh_network,  # noqa: F401
    model_tables,
    random_network,
    trains,
    voltage,
)


def test_a_script_gives_what_it_gives_on_nest():
    for backend in ("pyNN.nest", "myelin.pynn"):
        subprocess.run(
            [sys.executable, Path(__file__).with_name("pynn_script.py"), backend, backend], check=True
        )
    ours, theirs = np.load("myelin.pynn.npz"), np.load("pyNN.nest.npz")
    assert len(theirs["exp spikes"]) > 30
    for name, expected in theirs.items():
        np.testing.assert_allclose(ours[name], expected, atol=0.05 if "cond" in name else 1e-2, err_msg=name)


def test_out_may_be_none(tmp_path):
    sim.setup(timestep=1.0, out=None)
    sim.Population(1, sim.IF_curr_exp())
    assert sim.run(5) == 5
    assert not list(tmp_path.iterdir())


def test_a_change_between_runs_acts_from_then_on():
    cells, _ = random_network()
    times = np.array([10.0, 150.0])
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=times))
    quiet = sim.Population(3, sim.IF_curr_delta())
    sim.Projection(source, quiet[2:], sim.OneToOneConnector(), sim.StaticSynapse(weight=20))
    current = sim.DCSource(amplitude=0.1)
    current.inject_into([quiet[0]])
    quiet.record("v")
    sim.run(100)
    past = voltage(cells), voltage(quiet)
    current.amplitude = 0.5
    quiet[1].i_offset = 0.5
    times[:] = 50, 120
    source.set(spike_times=times)
    quiet.record("spikes")
    sim.run(200)
    np.testing.assert_array_equal(voltage(cells)[:101], past[0])
    np.testing.assert_array_equal(voltage(quiet)[:101], past[1])
    np.testing.assert_allclose(voltage(quiet)[[100, 300], :2], [[-63, -65], [-55, -55]], atol=0.02)
    assert trains(quiet) == [[], [], [121]]
    assert current.get_data().magnitude[[99, 100], 0].tolist() == [0.1, 0.5]


def test_fast_background_noise_has_poisson_counts():
    noise = sim.Population(2000, sim.SpikeSourcePoisson(rate=20_000, start=5, duration=1))
    cells = sim.Population(2000, sim.IF_curr_delta(v_thresh=1000))
    sim.Projection(noise, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=1, delay=2))
    cells.record("v")
    sim.run(9)
    counts = voltage(cells) + 65
    assert not counts[:8].any() and np.all(counts[9] < counts[8])
    assert (counts[8].mean(), counts[8].var()) == pytest.approx((20, 20), rel=0.15)


def test_a_pynn_network_runs_as_a_model_with_an_actuator():
    cells = sim.Population(4, sim.IF_curr_exp(i_offset=[2, 2, 0, 0]), module="motor")
    model = sim.to_model()
    model.actuator("wheels", cells.group, channels=2, tau=50)
    with myelin.start(model, "run", 300) as job, job.connect() as run:
        *_, (tick, (left, right)) = run.actuator("wheels", start=0)
    assert tick == 299 and left > 50 and right == 0


def connect(cells, **synapse):
    return sim.Projection(
        cells, cells, sim.AllToAllConnector(), sim.StaticSynapse(**synapse), receptor_type="excitatory"
    )


def run_source(celltype):
    sim.Population(1, celltype).record("spikes")
    sim.run(1)


@pytest.mark.parametrize(
    ("attempt", "named"),
    [
        (lambda _: sim.setup(timestep=0.3), "timestep of 0.3"),
        (lambda _: sim.GIF_cond_exp(), "GIF_cond_exp"),
        (lambda _: sim.STDPMechanism(), "STDPMechanism"),
        (lambda _: sim.NoisyCurrentSource(dt=0.1), "dt of 0.1"),
        (lambda _: sim.Population(1, mock.HH_cond_exp()), "HH_cond_exp"),
        (lambda _: sim.run(0.5), "0.5 ms"),
        (lambda _: run_source(sim.SpikeSourceArray(spike_times=[1.2, 1.7])), "two spikes"),
        (lambda _: run_source(sim.SpikeSourceArray(spike_times=[0])), "above 0"),
        (lambda _: run_source(sim.SpikeSourcePoisson(rate=2000)), "2000 Hz"),
        (lambda cells: connect(cells, delay=1.5), "delay of 1.5"),
        (lambda cells: connect(cells, delay=sim.RandomDistribution("uniform", (0, 0.4))), "delay of 0."),
        (lambda cells: connect(cells, weight=-1), "must be positive"),
        (lambda cells: cells.record("isyn_exc"), "isyn_exc"),
        (lambda cells: cells.record("v", sampling_interval=0.5), "sampling_interval"),
        (lambda cells: cells.initialize(gsyn_exc=1), "gsyn_exc"),
        (lambda cells: (cells.set(cm=-1), sim.run(1)), "cm must be"),
        (lambda cells: (sim.run(1), cells.initialize(gsyn_exc=0)), "initializing gsyn_exc"),
        (lambda cells: (sim.run(1), connect(cells)), "creating a Projection"),
    ],
)
def test_what_is_unsupported_is_refused_by_name(attempt, named):
    cells = sim.Population(2, sim.IF_cond_exp())
    refusals = (NotImplementedError, myelin.InputError, sim.errors.ConnectionError, sim.errors.RecordingError)
    with pytest.raises(refusals, match=named):
        attempt(cells)


def test_a_pulse_off_the_grid_keeps_its_length():
    cells = sim.Population(4, sim.IF_curr_delta(tau_m=1e9))
    early = sim.DCSource(amplitude=1, start=2.5, stop=3.5)
    for cell, start in zip(cells, (1.5, 2.5, 3.2)):
        sim.StepCurrentSource(times=[start, start + 1], amplitudes=[1, 0]).inject_into([cell])
    early.inject_into(cells[3:])
    with pytest.warns(UserWarning, match="too short"):
        sim.DCSource(start=2.1, stop=2.3)
    cells.record("v")
    sim.run(6)
    np.testing.assert_allclose(voltage(cells)[[3, 6]], [[-64, -65, -65, -65], [-64] * 4], atol=1e-3)


def test_infinite_thresholds_and_durations():
    source = sim.Population(2, sim.SpikeSourcePoisson(rate=1000, start=[2, np.inf], duration=np.inf))
    cells = cells_of(2, i_offset=5, v_thresh=[np.inf, -50])
    (source + cells).record("spikes")
    with pytest.warns(UserWarning, match="at most once"):
        sim.run(6)
    assert trains(source + cells) == [[3, 4, 5, 6], [], [], [4]]


def test_what_predates_setup_is_taken_in_or_refused():
    old, current = cells_of(1), sim.DCSource(amplitude=0.5)
    current.inject_into(old)
    sim.setup(timestep=1.0)
    cells = cells_of(2)
    current.inject_into(cells[1:])
    assert [each["to"].partition("[")[2] for each in model_tables()["stimulus"]] == ["1:2]"]
    with pytest.raises(ValueError, match="before the last setup"):
        sim.Projection(old, cells, sim.AllToAllConnector())


def test_an_assembly_takes_back_what_it_gives():
    left, right = cells_of(2, cm=[1, 2]), cells_of(3, cm=3)
    both = left + right[1:]
    both.set(cm=2 * both.get("cm"))
    both.initialize(v=[-1, -2, -3, -4])
    assert right.get("cm").tolist() == [3, 6, 6] and both[-1].get_initial_value("v") == -4
    sim.run(1)
    both.set(cm=both.get("cm"))
    assert left.get("cm").tolist() == [2, 4]


def test_a_view_says_when_it_reorders_and_leaves_its_selector_alone():
    cells, selector = cells_of(4), np.array([3, 1])
    with pytest.warns(UserWarning, match="ascending order"):
        assert cells[selector].indices.tolist() == [1, 3]
    assert selector.tolist() == [3, 1]


def test_spike_times_may_be_a_matrix():
    sources = sim.Population(2, sim.SpikeSourceArray(spike_times=np.array([[1, 2], [3, 4]])))
    sources[1:].set(spike_times=np.array([[4, 5]]))
    sources.record("spikes")
    sim.run(5)
    assert trains(sources) == [[1, 2], [4, 5]]
