"""Nodes that stay up for as long as the script wants them, and no longer than it lives."""

import shutil
import subprocess
import tempfile
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path

from .. import running
from .._core import RunError, holds_run
from ..connection import Connection
from ..model import Model
from .simulator import NEVER, state

# A script that is killed, or a pool's worker, runs no exit handlers. The folder can go once the run is over.
_WATCHDOG = 'read line || { "$0" stop "$1" || [ -z "$3" ] && rm -rf "$2"; }'
_LOOK_AT_JOB_S = 0.2


def start_lockstep(model: Model, first_tick: int, stack: ExitStack) -> Connection:
    """Closing the stack stops it."""
    scratch = tempfile.mkdtemp(prefix="myelin-pynn-")
    removal = stack.enter_context(ExitStack())
    removal.callback(shutil.rmtree, scratch, ignore_errors=True)
    folder = Path(scratch) / "run" if state.out is None else _new_folder(Path(state.out), stack)
    options: running.RunOptions = {
        "copies": 1,
        **state.options,
        "pace": "lockstep",
        "first_tick": first_tick,
    }
    job = running.start(model, folder, NEVER // 4, **options)
    cluster = options.get("cluster") or ""
    stack.callback(_stop, job, cluster, removal)
    watchdog = subprocess.Popen(
        ["/bin/sh", "-c", _WATCHDOG, running.PROGRAM, folder, scratch, cluster],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        start_new_session=True,
    )
    stack.callback(watchdog.communicate, b"\n")
    try:
        connection = job.connect()
        stack.callback(connection.close, flush=False)
        while not connection.wait_until_running(_LOOK_AT_JOB_S) and not job.done():
            pass
    finally:
        if job.done():
            job.wait()  # which says why
    return connection


def _stop(job: running.Job, cluster: running.FilePath, removal: ExitStack) -> None:
    """A cluster that could not be told keeps the run, and it takes the folder to stop it."""
    with suppress(RunError):
        job.stop()
    if not cluster or not holds_run(job.path):
        return
    command = [str(running.PROGRAM), "stop", str(job.path)]
    again = subprocess.run(command, capture_output=True, text=True, errors="replace", check=False)
    if again.returncode != 0:
        removal.pop_all()
        raise RunError(
            f"the cluster keeps this run until `myelin stop {job.path}` reaches it. {again.stderr}"
        )


def _new_folder(parent: Path, stack: ExitStack) -> Path:
    """Making it takes the name, which other processes may want at the same moment."""
    parent.mkdir(parents=True, exist_ok=True)
    for number in count():
        folder = parent / f"run-{number}"
        with suppress(FileExistsError):
            folder.mkdir()
            break
    stack.callback(_remove_if_empty, folder)
    return folder


def _remove_if_empty(folder: Path) -> None:
    with suppress(OSError):
        folder.rmdir()
