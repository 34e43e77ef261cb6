"""A PyNN trial is one history, also when it is interrupted or has to be repeated."""

import signal

import myelin
import myelin.pynn as sim
import numpy as np
import pytest
from myelin.pynn.recording import Recorder
from myelin.pynn.segment import Segment
from myelin.pynn.trial import Trial
from pynn_helpers import cells_of, fresh_network, trains  # noqa: F401
from verdict import promise


def probed(folder, stop):
    with myelin.connect(folder) as run:
        return np.vstack([batch.values[0] for batch in run.probes(stop=stop)])


def test_the_first_change_of_a_drive_repeats_the_trial_to_the_bit(tmp_path):
    sim.setup(timestep=1.0, out=tmp_path / "out", threads=1)
    cells = cells_of(200, v_rest=0, v_thresh=1e6)
    cells.initialize(v=0)
    cells.record("v")
    # The two larger weights are summed together, unless the smallest takes the middle one to itself.
    background, *others = (sim.Population(200, sim.SpikeSourcePoisson(rate=50)) for _ in range(3))
    sim.Projection(background, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=0.003))
    for source, weight in zip(others, (0.0162, 0.3)):
        sim.Projection(source, cells, sim.FixedProbabilityConnector(0.5), sim.StaticSynapse(weight=weight))
    sim.run(200)
    background.set(rate=60)
    sim.run(10)
    sim.end()
    with promise():
        assert np.array_equal(probed(tmp_path / "out/run-0", 200), probed(tmp_path / "out/run-1", 200))


def regular_cells():
    populations = [cells_of(2, i_offset=3) for _ in range(3)]
    for each in populations:
        each.record("spikes")
    return populations


def interrupt_after(owner, name, action, number=signal.SIGINT):
    method = getattr(owner, name)

    def with_signal(*arguments):
        result = method(*arguments)
        signal.raise_signal(number)
        return result

    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(owner, name, with_signal)
        action()


@pytest.mark.parametrize(("owner", "name"), [(Segment, "_simulate"), (Trial, "add")])
def test_ctrl_c_at_the_end_of_a_run_loses_and_doubles_no_spike(owner, name):
    reference = regular_cells()[0]
    sim.run(100)
    expected = trains(reference)
    sim.setup(timestep=1.0, threads=1)
    populations = regular_cells()
    sim.run(20)
    interrupt_after(owner, name, lambda: sim.run(20))
    sim.run_until(100)
    with promise():
        assert [trains(each) for each in populations] == [expected] * 3


def test_ctrl_c_in_a_reset_leaves_no_population_in_the_old_trial():
    populations = regular_cells()
    sim.run(100)
    expected = trains(populations[0])
    interrupt_after(Recorder, "next_trial", sim.reset)
    sim.run_until(100)
    with promise():
        assert [trains(each) for each in populations] == [expected] * 3


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGTERM])
def test_another_handler_that_raises_doubles_no_spike(number):
    populations = regular_cells()
    sim.run(20)
    earlier = signal.signal(number, signal.default_int_handler)
    try:
        interrupt_after(Trial, "add", lambda: sim.run(20), number)
    finally:
        assert signal.signal(number, earlier) is signal.default_int_handler
    sim.run_until(45)
    assert [trains(each) for each in populations] == [[[6, 13, 20, 27, 34, 41]] * 2] * 3


def test_a_first_run_that_is_interrupted_at_its_end_has_its_data():
    cells = regular_cells()[0]
    interrupt_after(Trial, "add", lambda: sim.run(20))
    assert (sim.get_current_time(), trains(cells)) == (20, [[6, 13, 20]] * 2)


def test_a_run_whose_data_is_half_stored_does_not_go_on():
    cells = regular_cells()[0]
    with pytest.MonkeyPatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(Trial, "add", lambda *arguments, add=Trial.add: add(*arguments) or 1 / 0)
        sim.run(20)
    with pytest.raises(myelin.RunError, match="half stored"):
        sim.run(20)
    sim.reset()
    sim.run(20)
    assert trains(cells) == [[6, 13, 20]] * 2
