"""After one holder's files are removed and `verify` is run, a learning run in lock-step never saves again.
(Rig: cases/core.)

The holder's base checkpoint is also a snapshot's. By reading: SnapshotStore and PageStore then want the same
page, Copy::receive (node/copy.cpp) gives every answer to the first, and Copy::poll does not poll that one
while a page is lacking. `status` names no trouble, and no substitute is called. Right: the pages are fetched
from the twin and the step is saved (B17, B20).

CONTROL=1: no snapshot. FLIP=1: one flipped byte in each of the snapshot's pages, in place of the removal;
that held once.
"""

import glob
import os
import shutil
import sys
import time
from pathlib import Path

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, short, spawn, start, wait
from rigs.core import Cluster, model, status, tail, verified

c = Cluster(4, head="exclusive = true\n")
model(learn=1200)
t = Path("m.toml").read_text().replace('name = "L"\n', 'name = "L"\nnodes = ["n0", "n1"]\n')
Path("m.toml").write_text(t)
c.up()
c.listening()
cmd = spawn(
    "run",
    "m.toml",
    "--out",
    "r",
    "--ticks",
    10**6,
    "--pace",
    "lockstep",
    *["--snapshot-at", 4096] * (not CONTROL),
    *ON_CLUSTER,
    out="cmd.log",
)
while not (os.path.exists("r/run.json") and status().get("phase") == "running"):
    need(cmd.poll() is None, tail("cmd.log"))
    time.sleep(0.2)


def step(n, t):
    return (
        wait(
            start(
                [
                    sys.executable,
                    "-c",
                    f"import myelin\n"
                    f"with myelin.connect('r') as run: run.step({n}, {{'range': [1.0] * 32}}); "
                    f"run.saved()",
                ],
                out="robot.log",
            ),
            t,
        )
        == 0
    )


need(step(4126, 100), "no first step")
for _ in range(4):
    ok(verified())
    time.sleep(0.5)
    if os.environ.get("FLIP"):
        for path in glob.glob(c.folder("n0") + "/*pages/*/*"):
            with open(path, "r+b") as f:
                f.seek(5000)
                x = f.read(1)
                f.seek(5000)
                f.write(bytes([x[0] ^ 85]))
    else:
        shutil.rmtree(c.folder("n0"), ignore_errors=True)
    if (r := verified(15))[0]:
        break
say(short(r))
saved = step(100, 25)
print(my("status", "r")[1])
verdict(r[0] and not saved and "the holder is not repaired, and the next step is never saved")
