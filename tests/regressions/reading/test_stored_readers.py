"""Readers of a local run's disks get every tick that one of them has."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from bad_disks import strace_options
from commands import QUICK, WHOLE, attempt, begin, finish, run_id, under
from harness import PATIENCE_S, wait_until
from small_models import ring
from verdict import promise


def test_a_reader_goes_on_while_its_run_is_resumed(cli):
    # Far more than a pipe and the reader's buffers hold, and all of it still in the module logs.
    cli("run", cli.write(ring(3, 40_000)), "--out", "run", "--ticks", 4000, *QUICK)
    lines = cli.export("run", "spikes").count("\n")
    export = cli.start("export", "run", "spikes", "--to", 4000, stdout=subprocess.PIPE)
    with export.process.stdout as rows:
        assert rows.readline()
        cli("resume", "run", "--ticks", 4050)
        read = 1 + sum(1 for _ in rows)
    with promise():
        assert (export.process.wait(PATIENCE_S), read) == (0, lines), export.stderr()


def held_up_during_a_resume(cli, call, count, file, *arguments):
    """What a command gives that is paused after that call on a file of node1, while the run is extended."""
    cli("run", cli.write(ring(3)), "--out", "run", "--ticks", 1000, *WHOLE, *QUICK)
    path = Path("run/nodes/node1", run_id(cli, "run"), file).resolve()
    trace = cli.folder / "calls.txt"
    trace.touch()
    pause = strace_options(call, f"signal=STOP:when={count}", [path], trace)
    command = begin(under(cli, "strace", "-D", "-f", "-qq", *pause), *arguments)
    wait_until(lambda: "stopped by SIGSTOP" in trace.read_text(), "the command is paused")
    cli("resume", "run", "--ticks", 9000)
    # Each of its threads may pause it once.
    wait_until(
        lambda: command.process.send_signal(signal.SIGCONT) or command.process.poll() is not None, "it ends"
    )
    return finish(command)


@pytest.mark.parametrize("listing", [3, 4])
@pytest.mark.parametrize("command", ["verify", "verify --rebuild", "status --json"])
def test_a_check_looks_again_if_its_run_is_extended_meanwhile(cli, listing, command):
    # A listing takes two calls. Starting nodes replace the segments that it has found.
    result = held_up_during_a_resume(cli, "getdents64", 2 * listing, "module-log", *command.split(), "run")
    with promise():
        assert result.returncode == 0, result
        if command.startswith("status"):
            status = json.loads(result.stdout)
            assert status["degraded"] == status["short_of_copies"] == []


def test_a_report_is_whole_if_its_run_is_extended_while_it_is_opened(cli):
    result = held_up_during_a_resume(cli, "openat", 1, "outcome", "report", "run")
    with promise():
        assert (result.returncode, result.stdout) == (0, cli("report", "run").stdout), result.stderr


@pytest.mark.usefixtures("ordinary_user")
@pytest.mark.parametrize("part", [".", "{run}", "{run}/module-log"])
def test_one_unreadable_folder_hides_nothing_of_a_local_run(cli, part):
    cli("run", cli.write(ring(3)), "--out", "run", "--ticks", 1000, *QUICK)
    digest = cli.digest("run")
    for node in range(3):
        folder = Path(f"run/nodes/node{node}", part.format(run=run_id(cli, "run")))
        folder.chmod(0)
        results = [
            attempt(cli, "digest", "run"),
            attempt(cli, "status", "run"),
            attempt(cli, "gather", "run", "--out", f"gathered{node}"),
            attempt(cli, "fork", "run", "--at", 1000, "--ticks", 1100, "--out", f"fork{node}", *QUICK),
        ]
        folder.chmod(0o755)
        with promise():
            assert [each for each in results if each.returncode != 0] == []
            assert results[0].stdout == cli.digest(f"gathered{node}") == digest
