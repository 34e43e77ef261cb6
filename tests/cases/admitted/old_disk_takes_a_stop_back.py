"""Entries of the input log that one reader got are missing for a later one, after a founding died halfway.

A local run crashes. `stop` is killed once the second member has the new log, and before the first has it as
committed. A reader gets the `stop` event, and `status` says finished. Then one data folder is set back to its
backup from before the `stop`: the one lost disk.

Right: later readers still get those events, or refuse. CONTROL=1 lets `stop` finish.
"""

import os
import shutil

from rigs.admitted import backup, model, status, until
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import crash_all, my, spawn

model()
need(shutil.which("strace"), "strace")
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--rover", "--threads", 1)
until(500)
crash_all()
os.rename("r", "crashed")


def look():
    r = my("export", "r", "events")
    return r[0], r[1].splitlines(), status().get("phase")


for call in [9999] if CONTROL else range(1, 40):
    for old in ("r", "cut"):
        shutil.rmtree(old, ignore_errors=True)
    backup("crashed", "r")
    calls = "rename,renameat,renameat2"
    stop = my(
        "stop",
        "r",
        pre=(
            "strace",
            "-f",
            "-qq",
            "-o",
            os.devnull,
            "-e",
            f"trace={calls}",
            "-e",
            f"inject={calls}:error=EIO:signal=KILL:when={call}",
        ),
    )
    crash_all()
    first = look()
    backup("r", "cut")
    say(f"stop killed at rename {call}: rc={stop[0]}, then {first[2]}, last event {first[1][-1:]}")
    if first[0] == 0 and ",stop," in first[1][-1]:
        for node in sorted(os.listdir("cut/nodes")):
            shutil.rmtree("r")
            backup("cut", "r")
            shutil.rmtree("r/nodes/" + node)
            backup("crashed/nodes/" + node, "r/nodes/" + node)
            later = look()
            if later[0] == 0 and later[1][: len(first[1])] != first[1]:
                verdict(
                    f"a reader got {first[1][-1]!r} and phase {first[2]}; with {node} set back, "
                    f"export ends with {later[1][-1]!r}, status 0, and the phase is {later[2]}"
                )
    if stop[0] == 0:
        break
verdict()
