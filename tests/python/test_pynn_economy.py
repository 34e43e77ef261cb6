"""PyNN keeps only what was asked for, and that is all there."""

import gc
import tracemalloc
import weakref

import myelin.pynn as sim
import numpy as np
import pytest
from myelin.pynn import pacer
from pynn_helpers import (
    fresh_network,  # noqa: F401
    trains,
    voltage,
)


def charging(interval):
    sim.setup(timestep=0.5, threads=1)
    cells = sim.Population(300, sim.IF_curr_exp(i_offset=np.linspace(0.5, 2, 300)))
    cells.record("v", sampling_interval=interval)
    return cells


@pytest.mark.parametrize("turns", [[20, 40, 10, 30], [20, 3.5, 16.5, 60], [7, 1, 1, 91]])
def test_sparse_samples_are_those_of_dense_ones_wherever_a_signal_begins(turns):
    cells = charging(0.5)
    sim.run(100)
    dense = voltage(cells)
    cells = charging(10)
    for _ in range(2):
        for index, turn in enumerate(turns):
            sim.run(turn)
            if index == 1:
                cells[:5].get_data(clear=True)
        np.testing.assert_array_equal(voltage(cells[5:]), dense[::20, 5:])
        np.testing.assert_array_equal(voltage(cells[:5]), dense[int(2 * sum(turns[:2])) :: 20, :5])
        assert sum(len(piece.times) for piece in cells.recorder.trial.pieces["v"]) <= 26
        sim.reset()


def test_a_run_that_is_made_anew_has_every_change():
    def script(record_at):
        sim.setup(timestep=0.5, threads=1)
        source = sim.Population(3, sim.SpikeSourceArray())
        cells = sim.Population(6, sim.IF_curr_exp())
        sim.Projection(source, cells, sim.AllToAllConnector(), sim.StaticSynapse(weight=0.3))
        sine = sim.ACSource(amplitude=1, frequency=40)
        sine.inject_into(cells[[0, 4]])
        sim.NoisyCurrentSource(stdev=1, dt=1.5).inject_into(cells[3:5])
        for turn in range(13):
            if turn == record_at:
                cells.record(["v", "spikes"])
            cells[turn % 6 :: 2].set(i_offset=turn / 10, tau_m=10 + turn % 3)
            cells[1:3].initialize(v=-60 - turn)
            source[turn % 3 :].set(spike_times=[5 * turn + 7])
            sine.amplitude = turn % 4
            sim.run(5)
        return voltage(cells)[-10:], [train[-1:] for train in trains(cells) if train and train[-1] > 60]

    (early, spikes), (late, same) = script(0), script(12)
    np.testing.assert_array_equal(early, late)
    assert spikes == same


def test_a_change_keeps_no_copy_of_the_population():
    cells = sim.Population(20_000, sim.IF_curr_exp())
    source = sim.DCSource()
    source.inject_into(cells)
    tracemalloc.start()
    try:
        for turn in range(40):
            if turn == 10:
                before = tracemalloc.get_traced_memory()[0]
            cells[:1].set(tau_m=10 + turn)
            cells.set(cm=1 + turn)
            cells.initialize(v=-60)
            source.amplitude = turn / 100
            sim.run(1)
        gc.collect()
        assert tracemalloc.get_traced_memory()[0] - before < 4 * 8 * cells.size
    finally:
        tracemalloc.stop()


def test_setup_frees_the_recordings_that_nothing_refers_to():
    def recorded():
        cells = sim.Population(2, sim.IF_curr_exp())
        cells.record("v")
        return cells

    kept, trial = recorded(), weakref.ref(recorded().recorder.trial)
    sim.run(5)
    sim.setup()
    assert trial() is None and voltage(kept).shape == (6, 2) and kept[1].tau_m == 20


def test_a_paced_run_makes_up_for_the_scripts_time(monkeypatch):
    now = [0.0]
    monkeypatch.setattr(pacer.time, "monotonic", lambda: now[0])
    monkeypatch.setattr(pacer.time, "sleep", lambda seconds: now.append(now.pop() + seconds))
    paced = pacer.Pacer()

    def turn(work):
        now[0] += work
        with paced.holding_back(500):
            pass
        return now[0]

    assert [turn(work) for work in (0, 0.25, 0.75, 0)] == [0.5, 1, 1.75, 2]
    with pytest.warns(UserWarning, match="behind the clock"):
        assert turn(3) == 5.5
