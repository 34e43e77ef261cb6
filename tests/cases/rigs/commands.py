"""Starts the program, and waits for it."""

import os
import signal
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from rigs.case import FOLDER, PROGRAM, need, say

ON_CLUSTER = ("--cluster", "cluster.toml")
STARTED = []


def sh(*words, text=None):
    return subprocess.run(
        list(map(str, words)), input=text, text=True, capture_output=True, check=True
    ).stdout


def start(words, out=None, err=None, **options):
    with open(out or os.devnull, "ab") as output, open(err or out or os.devnull, "ab") as errors:
        streams = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": errors}
        process = subprocess.Popen(list(map(str, words)), start_new_session=True, **streams, **options)
    STARTED.append(process)
    return process


def spawn(*words, pre=(), **options):
    return start([*pre, PROGRAM, *words], **options)


def wait(process, t):
    with suppress(subprocess.TimeoutExpired):
        return process.wait(t)


def kill(process, how=signal.SIGKILL):
    if process.poll() is None:
        process.send_signal(how)
        wait(process, 20)


def text(file):
    return Path(file).read_text(errors="replace")


def my(*words, t=120, pre=()):
    """Runs one command, and gives its status ("HUNG" after t seconds), output and errors."""
    with tempfile.TemporaryDirectory(dir=FOLDER) as folder:
        process = spawn(*words, out=folder + "/out", err=folder + "/err", pre=pre)
        status = wait(process, t)
        kill(process)
        return "HUNG" if status is None else status, text(folder + "/out"), text(folder + "/err")


def short(result, n=700):
    status, output, errors = result
    return f"status {status}: {output.strip()[:n]} {errors.strip()[-n:]}".replace("\n", " | ")


def show(*words, t=90):
    result = my(*words, t=t)
    say("myelin", *words, "->", short(result))
    return result


def ok(result):
    need(result[0] == 0, short(result))
    return result[1]


def poll(condition, t, gap=0.2):
    end = time.time() + t
    while time.time() < end:
        if result := condition():
            return result
        time.sleep(gap)


def mine():
    """The programs that this case started: they work in its folder, or have their log there."""
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):
            places = (Path(f"/proc/{pid}/{link}").readlink() for link in ("cwd", "fd/2"))
            if os.path.samefile(f"/proc/{pid}/exe", PROGRAM) and any(
                p.is_relative_to(FOLDER) for p in places
            ):
                yield int(pid)


def tell(pids, how):
    for pid in pids:
        with suppress(OSError):
            os.kill(pid, how)


def thread_states(pid):
    """Those of its threads that have not ended, as the letters of `ps`."""
    states = set()
    with suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(OSError):
                states.add(text(f"/proc/{pid}/task/{thread}/stat").rsplit(") ", 1)[1][0])
    return states - set("ZX")


def crash(pids):
    """Kills them, and waits: a call that is under way still changes files, and locks are freed last."""
    tell(pids, signal.SIGKILL)
    poll(lambda: not any(map(thread_states, pids)), 20, 0.01)


def crash_all():
    for _ in range(2):
        crash(list(mine()))
        time.sleep(0.1)
