"""A run with a module that no holder computes."""

import shutil

import myelin
from commands import ENDLESS, await_folder, status_if_any
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import rover_module
from verdict import promise


def test_status_names_the_module_that_a_resume_waits_for(cli):
    lab = Lab(cli, 5).start(0, 1, 2)
    model = cli.write(rover_module((3, 4)))
    cli.start("run", model, "--out", "run", "--ticks", ENDLESS, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    with myelin.connect("run") as robot:
        robot.step(100, {"range": [1.0] * 4})
        robot.saved()
    lab.start(3, 4)
    wait_until(lambda: lab.holders("run") == [3, 4] and not cli.status("run")["degraded"], "it is at home")
    lab.kill(0, 1, 2)  # before they could move it
    lab.cut_power()
    for state in cli.folder.glob("data[012]/*/module-log"):
        shutil.rmtree(state)
    lab.start(0, 1, 2)
    cli.start("resume", "run")

    def waiting():
        status = status_if_any(cli, "run")
        return status.get("phase") == "preparing" and status["waiting"]

    with promise():
        named = wait_until(waiting, "it says what the resume waits for")
        assert named == {"module": "m", "tick": 100, "for": "a computing copy"}
