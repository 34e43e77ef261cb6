"""run.log has each failure."""

import os
import signal
from pathlib import Path

import pytest
from commands import WHOLE, in_background, kill
from harness import wait_until
from lab import Lab
from robots import film, in_own_process, start_run
from small_models import camera, touch
from verdict import promise


def run_log():
    return Path("run/run.log").read_text() if Path("run/run.log").exists() else ""


@pytest.mark.usefixtures("ordinary_user")
def test_run_log_has_a_failure_behind_a_slow_link(cli, wired):
    pixels = 320 * 240
    lab = wired(4).start()
    lab.network.limit("desk", 20)
    command = start_run(cli, camera(pixels, delay=60), *WHOLE, ticks=16000)
    with lab.network.on(0):
        in_background(in_own_process, film, pixels, 15000)
        cli.wait_for_saved("run", 8000)
        lab.kill(1)
        command.wait()
        assert "n1" in cli.export("run", "events")
    with promise():
        assert "n1 failed" in run_log()


@pytest.mark.parametrize("last_command", ["resume", "stop"])
def test_run_log_has_a_failure_from_while_no_command_ran(cli, last_command):
    lab = Lab(cli).start()
    command = start_run(cli, touch(deadline=100, delay=200), ticks=20000)
    cli.wait_for_saved("run", 500)
    kill(command)
    lab.kill(1)
    wait_until(lambda: "n1 failed" in cli.export("run", "events"), "the failure is noted")
    lab.start(1)
    cli.wait_for_saved("run", 9000)

    cli(last_command, "run")

    with promise():
        assert "n1 failed" in run_log()
    cli("resume", "run", "--ticks", 21000)
    assert run_log().count("n1 failed") == cli.export("run", "events").count("n1 failed")


def test_run_log_has_a_failure_of_a_local_run_that_ended_without_its_command(cli):
    command = cli.start("run", cli.write(touch(deadline=100, delay=200)), "--out", "run", "--ticks", 10000)
    nodes = cli.wait_for_saved("run", 500)["nodes"]
    kill(command)
    os.kill(nodes[1]["pid"], signal.SIGKILL)
    wait_until(lambda: not any(node["up"] for node in cli.status("run")["nodes"]), "the nodes have ended")

    cli("resume", "run")

    with promise():
        assert f"{nodes[1]['name']} failed" in run_log()
