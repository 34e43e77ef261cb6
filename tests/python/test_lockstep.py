"""A robot and a run in lock-step."""

import itertools
import os
import signal

import myelin
import numpy as np
import pytest
from harness import wait_until
from networks import exported_spikes, loop_model, spike_rows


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


@pytest.mark.parametrize("copies", [1, 2])
def test_a_step_is_saved_when_it_ends_and_no_tick_after_it(cli, copies):
    with myelin.start(loop_model(), "run", 1000, pace="lockstep", copies=copies) as job, job.connect() as run:
        rows = []
        for ticks in (1, 19, 12, 5, 5, 70):
            run.step(ticks, {"light": [1, 0]})
            assert run.saved() == run.tick()
            rows.append(spike_rows(run, follow=False))
            assert exported_spikes(cli, "run") == rows[-1]
    assert cli.status("run")["saved_ticks"] == 112
    assert all(later[: len(earlier)] == earlier for earlier, later in itertools.pairwise(rows))
    cli("verify", "run")
    assert exported_spikes(cli, myelin.replay("run", "again")) == rows[-1]


def test_steps_outlive_killed_nodes_and_a_resume(cli):
    def step(run):
        return run.step(10, {"light": [run.tick() % 3, 1]})["muscle"]

    with myelin.start(loop_model(), "calm", 600, pace="lockstep") as job, job.connect() as run:
        calm = [step(run) for _ in range(60)]
    seen = []
    with myelin.start(loop_model(), "run", 410, pace="lockstep", nodes=5) as job, job.connect() as run:
        for key, role in (("roles", "input_leader"), ("computes", "motor")):
            seen += [step(run) for _ in range(9)]
            holders = wait_until(
                lambda: [node for node in run.status()["nodes"] if node["up"] and role in node[key]],  # noqa: B023
                f"a node has {role}",
            )
            os.kill(holders[0]["pid"], signal.SIGKILL)
        seen += [step(run) for _ in range(23)]
    resumed = cli.start("resume", "run", "--ticks", 600)
    wait_until(lambda: cli.status("run")["phase"] == "running", "the run is resumed")
    with myelin.connect("run") as run:
        assert run.tick() == 410
        seen += [step(run) for _ in range(19)]
    resumed.wait()
    np.testing.assert_array_equal(seen, calm)
    assert cli.digest("run") == cli.digest("calm") == cli.digest(myelin.replay("run", "again"))
    cli("verify", "run")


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
