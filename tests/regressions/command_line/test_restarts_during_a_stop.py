"""A member that restarts during a `stop` has forgotten that it left the run, and is asked again."""

import time

import myelin
import numpy as np
import pytest
from bad_disks import inject
from commands import attempt, begin, finish, kill
from harness import PATIENCE_S
from lab import Lab
from robots import start_run
from small_models import camera
from verdict import promise

# The calls and the file with which the second member begins to give up its vote, or to store the new log.
STEPS = {"mark": ("unlink,unlinkat", "outcome"), "seed": ("mkdir,mkdirat", "input-log-earlier")}


def stop_until_the_second_member_dies(cli, step):
    """The third is away. Gives the cluster, the command and the run's digest."""
    pixels = 128 * 128  # with a large log, the command waits long enough for a restart
    lab = Lab(cli).start()
    start_run(cli, camera(pixels), "--pace", "lockstep", ticks=5000)
    with myelin.connect("run") as run:
        run.step(200, {"camera": np.random.default_rng(1).random((200, pixels), np.float32)})
        assert run.saved() == 200
    digest = cli.digest("run")
    lab.cut_power()
    lab.start(0, 1)
    calls, name = STEPS[step]
    inject(cli, lab.nodes[1], calls, "error=EIO:signal=KILL", [lab.input_log(1).parent.with_name(name)])

    command = begin(cli, "stop", "run", "--without", "n2")
    lab.nodes[1].process.wait(PATIENCE_S)
    lab.kill(1)
    return lab, command, digest


@pytest.mark.parametrize("step", STEPS)
def test_a_stop_goes_on_when_a_member_restarts(cli, step):
    lab, command, digest = stop_until_the_second_member_dies(cli, step)
    lab.start(1)
    stop = finish(command)
    read = attempt(cli, "digest", "run")
    with promise():
        assert stop.returncode == 0, stop.stderr
        assert (read.returncode, read.stdout) == (0, digest), read.stderr


@pytest.mark.parametrize("step", STEPS)
def test_a_second_stop_ends_what_an_interrupted_one_began(cli, step):
    lab, command, digest = stop_until_the_second_member_dies(cli, step)
    kill(command)
    lab.start(1)
    time.sleep(4)  # for the repair
    attempt(cli, "stop", "run", "--without", "n2")
    read = attempt(cli, "digest", "run")
    with promise():
        assert (read.returncode, read.stdout) == (0, digest), read.stderr


def test_a_resume_that_a_stop_overtakes_does_not_call_the_log_lost(cli):
    lab = Lab(cli).start()
    start_run(cli, camera(2))
    cli.wait_for_saved("run", 100)
    lab.cut_power()
    lab.start(0, 1)
    command = begin(cli, "resume", "run", "--without", "n2")
    time.sleep(0.5)  # so that their foundings overlap
    attempt(cli, "stop", "run", "--without", "n2")
    resume = finish(command, 40)
    with promise():
        assert "data is lost" not in resume.stderr
