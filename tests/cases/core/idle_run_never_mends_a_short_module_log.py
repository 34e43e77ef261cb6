"""While a lock-step run waits for its robot, a module log that has lost its end is never repaired. (Rig:
cases/core.)

`verify` names the saved ticks and the state that have one copy, again and again, and the node that has them
in memory does nothing: Participant::repair_logs (node/participant.cpp) excuses a shortfall of up to 4,096
ticks in any run that is not over.

Right: running nodes repair what `verify` finds (B20, L6). CONTROL=1: a flipped byte in place of the lost end.
ZEROS=1: a zeroed end.
"""

import glob
import os

import myelin
import numpy as np
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import my, ok, short
from rigs.core import Cluster, model, verified

c = Cluster(3)
model(homes=[["n0", "n1"]])
c.up()
c.listening()
with myelin.start("m.toml", "r", 10**6, pace="lockstep", cluster="cluster.toml") as job, job.connect() as run:
    for i in range(30):
        run.step(101, {"range": np.full(32, i / 10)})
    need(run.saved() == 3030, "not saved")
    ok(verified())
    path = max(glob.glob(c.folder("n0") + "/module-log/*"))
    size = os.path.getsize(path)
    half = size // 8192 * 4096
    with open(path, "r+b") as f:
        f.seek(half)
        if CONTROL:
            x = f.read(1)
            f.seek(half)
            f.write(bytes([x[0] ^ 85]))
        elif os.environ.get("ZEROS"):
            f.write(bytes(size - half))
        else:
            f.truncate()
    say("first:", short(my("verify", "r"), 200))
    r = verified(60)
    say("last:", short(r, 200))
    print(my("status", "r")[1])
verdict(r[0] and "after a minute of `verify`, saved ticks and the modules' state still have one copy")
