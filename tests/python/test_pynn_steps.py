"""PyNN with a timestep of under 1 ms."""

import subprocess
import sys
from pathlib import Path
from statistics import NormalDist

import myelin
import myelin.pynn as sim
import numpy as np
import pytest
from pynn_helpers import cells_of, fresh_network, random_network, trains, voltage  # noqa: F401


def test_a_script_gives_what_it_gives_on_nest():
    for backend in ("pyNN.nest", "myelin.pynn"):
        script = Path(__file__).with_name("pynn_steps_script.py")
        subprocess.run([sys.executable, script, backend, backend], check=True)
    ours, theirs = np.load("myelin.pynn.npz"), np.load("pyNN.nest.npz")
    assert all(len(theirs[f"{label} spikes"]) > 3 for label in ("exp", "cond", "driven"))
    for name, expected in theirs.items():
        np.testing.assert_allclose(ours[name], expected, atol=1e-2, err_msg=name)


def test_runs_that_end_within_a_tick_add_up_to_one():
    cells, _ = random_network(timestep=0.1, min_delay=1.2)
    sim.run(40)
    whole = trains(cells), voltage(cells)
    cells, _ = random_network(timestep=0.1, min_delay=1.2)
    for stop in [0.3, 0.4, 1, *np.arange(13, 400, 9) / 10, 40]:
        sim.run_until(stop)
        assert trains(cells) == [[time for time in train if time <= stop] for train in whole[0]]
        np.testing.assert_array_equal(voltage(cells), whole[1][: round(10 * stop) + 1])
        if stop in (0.3, 10.3):
            sim.end()
    assert any(whole[0])


def test_a_change_within_a_tick_acts_from_then_on():
    sim.setup(timestep=0.1, threads=1)
    cells = sim.Population(2, sim.IF_curr_delta(tau_m=1e9))
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[2.2, 2.6]))
    current = sim.DCSource(amplitude=1, start=0.5, stop=4.4)
    current.inject_into(cells[1:])
    with pytest.deprecated_call():
        cells.record_v()
    source.record("spikes")
    sim.run(2.3)
    cells[0].i_offset, current.amplitude = 1, 2
    source.set(spike_times=[2.1, 2.4, 3.7])
    sim.run(2.7)
    expected = [[0] * 23 + [1] * 27, [0] * 5 + [1] * 18 + [2] * 21 + [0] * 6]
    np.testing.assert_allclose(10 * np.diff(voltage(cells).T), expected, atol=1e-3)
    assert trains(source) == [[2.2, 2.4, 3.7]]
    sim.reset()
    sim.run(3)
    sim.setup(timestep=1.0)
    assert trains(source) == [[2.1, 2.4]]


def test_sparse_samples_begin_anew_where_they_were_cleared():
    sim.setup(timestep=0.1, threads=1)
    cells = sim.Population(2000, sim.IF_curr_delta(tau_m=1e9, i_offset=1))
    cells.record("v", sampling_interval=2)
    for stop, times in [(5, [0, 2, 4]), (7.5, [5, 7]), (12, [7.5, 9.5, 11.5])]:
        sim.run_until(stop)
        (signal,) = cells.get_data(clear=True).segments[0].analogsignals
        assert signal.times.magnitude.tolist() == times
        np.testing.assert_allclose(signal.magnitude[:, -1] + 65, times, atol=1e-3)


def test_poisson_sources_and_noise_go_by_the_step():
    sim.setup(timestep=0.1, threads=1)
    window = {"start": 0.3, "duration": 0.4}
    drive = sim.Population(500, sim.SpikeSourcePoisson(rate=50_000, **window))
    spiking = sim.Population(500, sim.SpikeSourcePoisson(rate=1000, **window))
    counters, noisy = (sim.Population(500, sim.IF_curr_delta(tau_m=1e9, v_thresh=1000)) for _ in range(2))
    sim.Projection(drive, counters, sim.OneToOneConnector(), sim.StaticSynapse(weight=1, delay=0.2))
    noise = sim.NoisyCurrentSource(mean=10, stdev=1, dt=0.2, start=0.1, stop=0.5)
    noise.inject_into(noisy)
    spiking.record("spikes")
    (counters + noisy).record("v")
    sim.run(1)
    assert np.diff(voltage(counters).mean(axis=1)) == pytest.approx([0] * 5 + [5] * 4 + [0], abs=0.5)
    times, counts = np.unique(np.concatenate(trains(spiking)), return_counts=True)
    assert times.tolist() == [0.4, 0.5, 0.6, 0.7] and counts == pytest.approx(50, abs=30)
    currents = 10 * np.diff(voltage(noisy), axis=0)
    assert np.abs(currents[1] - currents[2]).max() < 0.01 < np.std(currents[2] - currents[3])
    np.testing.assert_allclose(noise.get_data().magnitude[:-1, 0], currents.mean(axis=1), atol=0.01)
    np.testing.assert_allclose(noise.get_data().times.magnitude, np.arange(11) / 10)


def test_normal_delays_are_drawn_by_the_engine_and_go_to_the_nearest_step():
    sim.setup(timestep=0.1, threads=1)
    cells = cells_of(300)
    delay = sim.RandomDistribution("normal_clipped", mu=0.3, sigma=0.2, low=0.1, high=np.inf)
    projection = sim.Projection(cells, cells, sim.AllToAllConnector(), sim.StaticSynapse(delay=delay))
    delays, counts = np.unique(projection.get("delay", "array"), return_counts=True)
    below = NormalDist(0.3, 0.2).cdf
    shares = np.diff([below(edge) for edge in (0.1, 0.15, 0.25, 0.35)]) / (1 - below(0.1))
    assert projection.native and delays[:3].tolist() == [0.1, 0.2, 0.3] and sim.get_min_delay() == 0.1
    assert counts[:3] / counts.sum() == pytest.approx(shares, rel=0.06)


def test_what_a_step_cannot_do_is_refused():
    sim.setup(timestep=0.1, threads=1)
    one, other = (sim.Population(1, sim.IF_curr_exp(), module=name) for name in ("one", "other"))
    with pytest.raises(NotImplementedError, match=r"0\.75 ms is not a number of 0\.1 ms steps"):
        sim.Projection(one, one, sim.AllToAllConnector(), sim.StaticSynapse(delay=0.75))
    with pytest.raises(NotImplementedError, match=r"cannot run until 0\.25 ms"):
        sim.run(0.25)
    sim.Projection(one, other, sim.AllToAllConnector(), sim.StaticSynapse(delay=0.9))
    with pytest.raises(myelin.InputError, match="between modules"):
        sim.run(1)
