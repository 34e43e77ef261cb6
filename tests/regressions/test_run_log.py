"""run.log has each failure."""

from pathlib import Path

import pytest
from commands import WHOLE, in_background, kill
from harness import wait_until
from lab import Lab
from robots import film, in_own_process, start_run
from small_models import camera, touch
from verdict import BrokenPromise, promise


def run_log():
    return Path("run/run.log").read_text() if Path("run/run.log").exists() else ""


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromise,
    reason="the command reads every frame to find its notes, and falls behind",
)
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


@pytest.mark.xfail(
    strict=True, raises=BrokenPromise, reason="a command writes only what happens while it runs"
)
def test_run_log_has_a_failure_from_while_no_command_ran(cli):
    lab = Lab(cli).start()
    command = start_run(cli, touch(deadline=100, delay=200), ticks=20000)
    cli.wait_for_saved("run", 500)
    kill(command)
    lab.kill(1)
    wait_until(lambda: "n1" in cli.export("run", "events"), "the failure is noted")
    lab.start(1)
    cli.wait_for_saved("run", 9000)

    cli("resume", "run")

    with promise():
        assert "n1 failed" in run_log()
