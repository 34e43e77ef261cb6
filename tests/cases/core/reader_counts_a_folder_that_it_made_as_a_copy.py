"""A reader of a crashed local run makes a vanished data folder again, and counts that as the second copy of
the last samples.

The leader's disk has seals that no other has. While `export inputs` runs, another node's data folder goes
away for a moment, as an automounted one may. The reader writes its copy into a new folder of that name, and
gives the samples. The true folder comes back. Then the leader's disk is lost, the run's first loss, and the
next reader lacks those samples.

Right: the reader copies to a folder that is the node's, leaves the entries out, or refuses. In the control
the folder stays.
"""

import glob
import os
import shutil
import signal
import time
from pathlib import Path

from rigs.case import CONTROL, FOLDER, need, say, verdict
from rigs.commands import crash_all, kill, my, ok, spawn, wait
from rigs.core import model, until

need(shutil.which("strace"), "strace is not installed")
model()
for attempt in range(3):
    shutil.rmtree("r", ignore_errors=True)
    command = spawn(
        "run", "m.toml", "--out", "r", "--ticks", 100000, "--rover", "--threads", 1, out="run.log"
    )
    nodes = need(until(600), "the run does not begin")["nodes"]
    leader = next((n for n in nodes if "input_leader" in n["roles"]), nodes[0])
    followers = [n for n in nodes if n is not leader]
    for n in followers:
        os.kill(n["pid"], signal.SIGSTOP)
    time.sleep(0.1)
    kill(command)
    crash_all()
    # A copy of the folder tells which follower a reader writes to.
    shutil.rmtree("trial", ignore_errors=True)
    shutil.copytree("r", "trial")
    my("export", "trial", "inputs")
    target = next(
        (n["data"] for n in followers if glob.glob(f"trial/nodes/{n['name']}/*/input-log/kept.log")), None
    )
    if not target:
        continue
    # Each opening of the leader's log takes a second. The last one before the copy is the second.
    log = glob.glob(leader["data"] + "/*/input-log/input.log")[0]
    out = f"first{attempt}"
    reader = spawn(
        "export",
        FOLDER + "/r",
        "inputs",
        out=out,
        err="first.err",
        pre=[
            "strace",
            "-f",
            "-qq",
            "-o",
            out + ".trace",
            "-P",
            log,
            "-e",
            "trace=openat",
            "-e",
            "inject=openat:delay_exit=1000000",
        ],
    )
    for _ in range(500):
        if os.path.exists(out + ".trace") and Path(out + ".trace").read_text().count("openat(") >= 2:
            break
        time.sleep(0.02)
    if not CONTROL:
        os.rename(target, "away")
    gave = Path(out).read_text().splitlines() if wait(reader, 60) == 0 else []
    if not CONTROL:
        shutil.rmtree(target, ignore_errors=True)
        os.rename("away", target)
    shutil.rmtree(leader["data"])
    after = ok(my("export", "r", "inputs")).splitlines()
    if set(gave) - set(after):
        verdict(
            f"`export inputs` gave {len(gave) - 1} samples, and after one disk's loss "
            f"{len(after) - 1}, both with status 0"
        )
    say("rows", len(gave), "then", len(after))
verdict()
