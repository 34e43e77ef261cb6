"""Commands and calls that may refuse, wait or hang."""

import copy
import json
import shlex
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import Future

from harness import PATIENCE_S, SLOWDOWN, wait_until

QUICK = ("--pace", "off", "--threads", 1)
WHOLE = ("--split", "off")
# Default ones are spaced by measured costs, and a snapshot's pages are in kept-pages/ in place of pages/.
ONLY_ASKED_SNAPSHOTS = ("--no-default-snapshots",)
ENDLESS = 10**8  # ticks


def within(seconds, condition):
    """As wait_until(), for what may never come. Gives the condition's last value."""
    deadline = time.monotonic() + seconds * SLOWDOWN
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def ends_within(seconds, command):
    return within(seconds, lambda: command.process.poll() is not None)


def under(cli, *words):
    """The same driver, whose program is started by these words, such as strace and its options."""
    script = cli.folder / f"under-{uuid.uuid4().hex[:8]}.sh"
    script.write_text(f'#!/bin/sh\nexec {shlex.join(map(str, [*words, cli.program]))} "$@"\n')
    script.chmod(0o755)
    wrapped = copy.copy(cli)
    wrapped.program = script
    return wrapped


def begin(cli, *arguments):
    """Starts a command whose output is kept for finish()."""
    output = cli.folder / f"stdout-{len(cli.background)}.txt"
    with output.open("w") as stdout:
        command = cli.start(*arguments, stdout=stdout)
    command.output = output
    return command


def finish(command, seconds=PATIENCE_S):
    """Its result. One that takes longer is killed, and has the status None."""
    try:
        status = command.process.wait(seconds * SLOWDOWN)
    except subprocess.TimeoutExpired:
        status = None
        kill(command)
    texts = (path.read_text(errors="replace") for path in (command.output, command.log))
    return subprocess.CompletedProcess(command.process.args[1:], status, *texts)


def attempt(cli, *arguments, seconds=PATIENCE_S):
    return finish(begin(cli, *arguments), seconds)


def retry(cli, *arguments, seconds=40):
    """Repeats a command until it succeeds or the time is up, and gives its last result."""
    deadline = time.monotonic() + seconds * SLOWDOWN
    while (result := attempt(cli, *arguments)).returncode != 0 and time.monotonic() < deadline:
        time.sleep(0.5)
    return result


def kill(command):
    command.process.kill()
    command.process.wait()


def await_verified(cli, run):
    result = retry(cli, "verify", run, seconds=PATIENCE_S)
    assert result.returncode == 0, result


def await_folder(cli, run):
    wait_until((cli.folder / run / "run.json").exists, f"{run} can be connected to")


def run_id(cli, run):
    return json.loads((cli.folder / run / "run.json").read_text())["id"]


def status_if_any(cli, run):
    """Empty if `status` gives none."""
    return json.loads(attempt(cli, "status", run, "--json").stdout or "{}")


def saved_if_any(cli, run):
    return status_if_any(cli, run).get("saved_ticks") or 0


def in_background(function, *arguments):
    """A future for a call on a thread that nothing waits for, so that the call may hang."""
    future = Future()

    def call():
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=call, daemon=True).start()
    return future


def status_and_peak_mb(cli, *arguments):
    """A small process stands between, since a child's peak includes that of the process that forked it."""
    measure = (
        "import resource, subprocess, sys;"
        "status = subprocess.call(sys.argv[1:], stdout=subprocess.DEVNULL);"
        "print(status, resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1000)"
    )
    return tuple(map(int, under(cli, sys.executable, "-c", measure)(*arguments).stdout.split()))
