"""Scripts that change the network between run() calls."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import myelin
import myelin.pynn as sim
import numpy as np
import pytest
from harness import wait_until
from pynn_helpers import (
    cells_of,
    fresh_network,  # noqa: F401
    trains,
    voltage,
)


def runs(folder="runs"):
    return sorted(each.name for each in Path(folder).iterdir())


def integrators(size):
    """A current of 1 nA raises each by 1 mV in a tick."""
    cells = sim.Population(
        size, sim.IF_curr_delta(tau_m=1e9, v_rest=0, v_thresh=1e6), initial_values={"v": 0}
    )
    cells.record("v")
    return cells


def currents(cells, segment=-1):
    return np.diff(voltage(cells, segment), axis=0)


def control_loop(each_turn=lambda turn, cells: None, **options):
    """Steers by the spikes that it counts, so one wrong spike changes all that follows."""
    sim.setup(timestep=1.0, threads=1, **options)
    eye = sim.Population(50, sim.SpikeSourcePoisson(rate=0), module="eye")
    cells = sim.Population(40, sim.IF_curr_exp(), module="motor")
    sim.Projection(eye, cells, sim.FixedProbabilityConnector(0.3), sim.StaticSynapse(weight=0.3, delay=2))
    cells.inject(sim.NoisyCurrentSource(mean=0.2, stdev=0.5))
    push = sim.DCSource(amplitude=0.1)
    cells[::3].inject(push)
    cells.record("spikes")
    cells[:2].record("v")
    count = 0
    for turn in range(30):
        each_turn(turn, cells)
        eye.set(rate=30 + count % 60)
        push.amplitude = count % 5 / 10
        cells[turn].tau_m = 10 + count % 7
        cells[turn : turn + 2].initialize(v=-60)
        sim.run(20)
        count = sum(cells.get_spike_counts().values())
    sim.end()
    assert count == sum(map(len, trains(cells))) > 200
    return trains(cells), voltage(cells)[:, :2].tolist()


def test_a_loop_outlives_killed_nodes_and_replays(cli):
    def kill(turn, _):
        if held := {10: ("computes", "motor"), 20: ("roles", "input_leader")}.get(turn):
            key, role = held
            holders = wait_until(
                lambda: [
                    node for node in cli.status("runs/run-0")["nodes"] if node["up"] and role in node[key]
                ],
                f"a node has {role}",
            )
            os.kill(holders[0]["pid"], signal.SIGKILL)

    assert control_loop(kill, out="runs", nodes=5) == control_loop(out="calm")
    assert runs() == ["run-0"]
    assert (
        cli.digest("runs/run-0")
        == cli.digest("calm/run-0")
        == cli.digest(myelin.replay("runs/run-0", "again"))
    )
    cli("verify", "runs/run-0")


def test_recording_more_in_a_loop_changes_nothing():
    def look(turn, cells):
        if turn == 17:
            cells.record("v")
        cells.get_data()

    assert control_loop(look) == control_loop()


def test_parameters_and_variables_change_in_the_next_tick_of_the_same_run():
    sim.setup(timestep=1.0, out="runs")
    cells, source = integrators(4), sim.Population(2, sim.SpikeSourcePoisson(rate=0))
    cells.set(i_offset=1)
    source.record("spikes")
    sim.run(2)
    cells[[0, 2]].set(cm=[2, 4])
    cells[3:].initialize(v=10)
    source[1:].set(rate=1000, duration=3)
    with pytest.warns(UserWarning, match="at most once"):
        sim.run(2)
    np.testing.assert_allclose(voltage(cells)[2:], [[2] * 4, [2.5, 3, 2.25, 11], [3, 4, 2.5, 12]], atol=1e-4)
    assert trains(source) == [[], [3]] and runs() == ["run-0"]
    sim.reset()
    source.set(rate=0)
    sim.run(1)
    np.testing.assert_allclose(voltage(cells)[1], [0.5, 1, 0.25, 11], atol=1e-4)


@pytest.mark.parametrize(
    "spoil",
    [
        lambda cells: cells.set(v_reset=1e7),
        lambda cells: cells.set(cm=-1),
        lambda cells: cells.initialize(v=np.nan),
    ],
)
def test_a_bad_change_is_refused_and_can_be_mended(spoil):
    cells = integrators(1)
    cells.set(i_offset=1)
    sim.run(2)
    spoil(cells)
    with pytest.raises(
        (myelin.InputError, sim.errors.InvalidParameterValueError), match=r"\b(v_reset|cm|v)\b"
    ):
        sim.run(2)
    cells.set(v_reset=-65, cm=1)
    cells.initialize(v=5)
    assert sim.run(2) == 4
    np.testing.assert_allclose(voltage(cells)[:, 0], [0, 1, 2, 6, 7], atol=1e-4)


@pytest.mark.filterwarnings("ignore:.*at most once")
def test_background_noise_follows_its_rate_and_keeps_its_past():
    sim.setup(timestep=1.0, out="runs")
    noise, cells = sim.Population(1000, sim.SpikeSourcePoisson(rate=3000)), integrators(1000)
    sim.Projection(noise, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=1, delay=1))
    rates = [3000, 50, 0, 90, 5000, 20]
    for rate in rates:
        noise.set(rate=rate)
        sim.run(20)
    sim.run(1)
    sim.end()
    counts = currents(cells)[1:].reshape(len(rates), -1)
    np.testing.assert_allclose(1000 * counts.mean(axis=1), rates, rtol=0.2, atol=0.1)
    assert counts[4].var() == pytest.approx(5, rel=0.1)
    assert runs() == ["run-0", "run-1", "run-2", "run-3"]
    with myelin.connect("runs/run-3") as run:
        np.testing.assert_array_equal(
            np.vstack([each.values[0] for each in run.probes()]), voltage(cells)[1:]
        )


def test_a_changed_step_source_drops_its_old_steps():
    cells, source = integrators(2), sim.StepCurrentSource(times=[1, 4, 6], amplitudes=[1, 2, 3])
    cells[:1].inject(source)
    sim.run(3)
    source.set_parameters(times=[0, 5], amplitudes=[-1, 4])
    cells[1:].inject(source)
    sim.run(2)
    sim.run(3)
    np.testing.assert_allclose(
        currents(cells).T, [[0, 1, 1, -1, -1, 4, 4, 4], [0, 0, 0, -1, -1, 4, 4, 4]], atol=1e-4
    )


def test_a_value_that_is_written_into_a_step_source_is_injected():
    cells, source = integrators(1), sim.StepCurrentSource(times=[1, 4], amplitudes=[1, 2])
    cells.inject(source)
    sim.run(3)
    source.amplitudes[1] = 0.7
    source.times[1] = 5
    sim.run(4)
    np.testing.assert_allclose(currents(cells).T, [[0, 1, 1, 1, 1, 0.7, 0.7]], atol=1e-4)


def test_many_short_sources_add_up_however_the_run_is_divided():
    def potentials(turns, made_at):
        sim.setup(timestep=1.0, threads=1)
        cell = sim.Population(1, sim.IF_curr_exp(v_thresh=np.inf))
        cell.record("v")
        sim.run(made_at)
        for start in range(60, 1, -3):
            cell.inject(sim.DCSource(amplitude=start / 64, start=start, stop=start + start % 7))
        cell.inject(sim.StepCurrentSource(times=[5, 9, 30], amplitudes=[1, 0, 0.25]))
        for until in turns:
            sim.run_until(until)
        return voltage(cell)

    in_the_model = potentials([80], made_at=0)
    assert np.ptp(in_the_model) > 5
    for turns in ([80], range(2, 81), range(5, 81, 5)):
        np.testing.assert_array_equal(potentials(turns, made_at=1), in_the_model)


def test_times_lose_their_rounding_errors_from_the_start_and_in_a_change():
    over, under = np.nextafter(3, 4), np.nextafter(1, 0)
    sim.setup(timestep=under, min_delay=over, threads=1)
    cells = sim.Population(2, sim.IF_curr_exp(i_offset=100, tau_refrac=[over, 3]))
    cells.record(["spikes", "v"], sampling_interval=under)
    cells.inject(sim.NoisyCurrentSource(mean=0, stdev=0, dt=under))
    sim.run(20)
    cells[1:].set(tau_refrac=over)
    sim.run(20)
    assert trains(cells) == [list(range(1, 41, 4))] * 2


def test_an_ac_source_has_its_phase_at_its_start():
    cells = integrators(1)
    source = sim.ACSource(start=3, stop=9, amplitude=2, offset=1, frequency=250, phase=90)
    cells.inject(source)
    sim.run(5)
    sim.run(6)
    expected = [0, 0, 0, 3, 1, -1, 1, 3, 1, 0, 0]
    np.testing.assert_allclose(currents(cells)[:, 0], expected, atol=1e-4)
    np.testing.assert_allclose(source.get_data().magnitude[:-1, 0], expected, atol=1e-9)
    sim.reset()
    with pytest.raises(NotImplementedError, match="ACSource"):
        sim.to_model()


def test_noise_is_each_cells_own_and_new_in_each_trial():
    def noisy(*durations):
        sim.setup(timestep=1.0)
        cells = integrators(3000)
        source = sim.NoisyCurrentSource(mean=1, stdev=2, start=1, stop=401, dt=2, rng=sim.NativeRNG(seed=3))
        cells.inject(source)
        for duration in durations:
            sim.run(duration)
        return cells, source

    whole = currents(noisy(403)[0])
    cells, source = noisy(100, 303)
    np.testing.assert_array_equal(currents(cells), whole)
    np.testing.assert_allclose(source.get_data().magnitude[:-1, 0], whole.mean(axis=1), atol=1e-3)
    np.testing.assert_allclose(whole[[0, 401, 402]], 0, atol=1e-3)
    np.testing.assert_allclose(whole[1:401:2], whole[2:401:2], atol=1e-3)
    for draws in (whole[1], whole[1:401:2, :20]):
        assert (draws.mean(), draws.std()) == pytest.approx((1, 2), abs=0.15)
    sim.reset()
    sim.run(2)
    assert abs(np.corrcoef(currents(cells)[1], whole[1])[0, 1]) < 0.1


def test_a_script_that_is_killed_leaves_no_run_going(cli):
    script = """
import os
from pyNN.myelin import *
setup(out="runs")
Population(1, IF_curr_exp())
run(5)
os.kill(os.getpid(), 9)
"""
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == -signal.SIGKILL

    def ended():
        with myelin.connect("runs/run-0") as run:
            return run.ended()

    wait_until(ended, "the run has ended")


def test_the_cells_of_a_large_population_each_get_their_train():
    cells = cells_of(3000, i_offset=np.arange(3000) % 2 * 10)
    cells.record("spikes")
    sim.run(3)
    (segment,) = cells.get_data().segments
    assert [len(train) for train in segment.spiketrains] == [0, 1] * 1500
    assert segment.spiketrains[-1].segment is segment


def test_forked_workers_leave_their_parents_run_alone():
    script = """
import multiprocessing
import pyNN.myelin as sim

def count(current):
    sim.setup(timestep=1.0, threads=1)
    cells = sim.Population(1, sim.IF_curr_exp(i_offset=current))
    cells.record("spikes")
    sim.run(50)
    return cells.mean_spike_count()

sim.setup(timestep=1.0, threads=1, out="runs")
sim.Population(1, sim.IF_curr_exp()).record(["spikes", "v"])
sim.run(5)
with multiprocessing.get_context("fork").Pool(2) as pool:
    print(pool.map(count, [0, 2]), sim.run(5))
"""
    assert (
        subprocess.check_output([sys.executable, "-c", script], text=True, timeout=60) == "[0.0, 4.0] 10.0\n"
    )
    assert runs() == ["run-0"]


def test_a_native_generator_draws_from_its_seed():
    first, second = (sim.RandomDistribution("uniform", (0, 1), rng=sim.NativeRNG(seed=4)) for _ in range(2))
    drawn = first.next(5).tolist()
    assert drawn == second.next(5).tolist() != first.next(5).tolist()
