"""A run with a module that no holder computes."""

import shutil
import signal

import myelin
from commands import ENDLESS, await_folder, ends_within, status_if_any, within
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import rover_module
from verdict import promise


def halted_with_its_module_on_n3_and_n4(cli, steps=1):
    lab = Lab(cli, 5).start(0, 1, 2)
    model = cli.write(rover_module((3, 4)))
    cli.start("run", model, "--out", "run", "--ticks", ENDLESS, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    with myelin.connect("run") as robot:
        for _ in range(steps):
            robot.step(100, {"range": [1.0] * 4})
        robot.saved()
    lab.start(3, 4)
    wait_until(lambda: lab.holders("run") == [3, 4] and not cli.status("run")["degraded"], "it is at home")
    lab.kill(0, 1, 2)  # before they could move it
    lab.cut_power()
    for state in cli.folder.glob("data[012]/*/module-log"):
        shutil.rmtree(state)
    return lab


def test_status_names_the_module_that_a_resume_waits_for(cli):
    halted_with_its_module_on_n3_and_n4(cli).start(0, 1, 2)
    cli.start("resume", "run")

    def waiting():
        status = status_if_any(cli, "run")
        return status.get("phase") == "preparing" and status["waiting"]

    with promise():
        named = wait_until(waiting, "it says what the resume waits for")
        assert named == {"module": "m", "tick": 100, "for": "a computing copy"}


def test_a_resume_uses_a_copy_that_comes_late_on_a_node_that_is_no_holder(cli):
    def phase():
        return status_if_any(cli, "run").get("phase")

    def resume_without_the_module():
        lab.start(0, 1, 2)
        cli.start("resume", "run")
        wait_until(lambda: phase() == "preparing", "the resume waits for the module")

    lab = halted_with_its_module_on_n3_and_n4(cli, steps=50)  # a young run would be recomputed
    lab.relist(0, 1, 2, 4)
    resume_without_the_module()
    lab.cut_power()
    lab.relist(0, 1, 2, 3, 4)
    resume_without_the_module()
    lab.start(3)
    with promise():
        assert within(10, lambda: phase() == "running")


def test_a_resume_that_founds_the_log_anew_does_not_undo_a_stop(cli):
    lab = halted_with_its_module_on_n3_and_n4(cli, steps=50)
    lab.start(0, 1, 2)
    resume = cli.start("resume", "run")
    resume.wait_for("the other nodes are asked")
    resume.signal(signal.SIGSTOP)
    cli("stop", "run")
    resume.signal(signal.SIGCONT)
    with promise():
        assert ends_within(60, resume), cli.status("run")
    assert cli.status("run")["phase"] == "finished"
