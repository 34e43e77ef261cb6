"""A robot and a run in lock-step."""

import myelin
import numpy as np
import pytest
from networks import loop_model


def drive(run, steps, ticks=20):
    """A closed loop, which lights the side whose muscle is weaker."""
    seen = [np.zeros(2)]
    for _ in range(steps):
        seen.append(run.step(ticks, {"light": np.eye(2)[seen[-1].argmin()]})["muscle"])
    return np.array(seen[1:])


def test_the_same_robot_gives_the_same_record(cli):
    trials = []
    for out, nodes in (("one", 3), ("two", 4)):
        with myelin.start(loop_model(), out, 1000, pace="lockstep", nodes=nodes) as job, job.connect() as run:
            trials.append(drive(run, 50))
    np.testing.assert_array_equal(*trials)
    assert set(trials[0].argmin(axis=1)) == {0, 1}
    assert cli.digest("one") == cli.digest("two") == cli.digest(myelin.replay("one", "again"))
    with myelin.connect("one") as run:
        saved = np.concatenate([batch.values[0] for batch in run.actuators()])
        np.testing.assert_array_equal(trials[0], saved[19::20])
        assert [(each.tick, each.status) for each in run.inputs()] == [(k, "accepted") for k in range(1000)]


def test_a_bad_step_loses_nothing():
    with myelin.start(loop_model(), "run", 50, pace="lockstep") as job, job.connect() as run:
        run.step(10, {"light": [1, 0]})
        for ticks, samples, cause in (
            (0, {}, "at least one tick"),
            (41, {}, "passes the run's end, at tick 50"),
            (5, {"lihgt": [1, 0]}, "light"),
            (5, {"light": [1]}, "2 channels"),
        ):
            with pytest.raises(myelin.InputError, match=cause):
                run.step(ticks, samples)
        assert run.tick() == 10
        run.step(40)
    with myelin.connect("run") as run:
        assert run.saved() == 50 and len(list(run.inputs())) == 10


def test_only_lockstep_takes_steps():
    with myelin.connect(myelin.run(loop_model(), "run", 10, pace=False)) as run:
        assert not run.info.lockstep
        with pytest.raises(myelin.InputError, match="lockstep"):
            run.step(1)
