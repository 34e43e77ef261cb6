"""A stand-in never gets a learning module's pages over a slow link that is reset every 2 s, so nothing more
is saved.

The module has 2 MB of weights. One holder dies, and the other's link has 3 Mbit/s.

Right: saving goes on, as it does for a checkpoint over such a link. CONTROL=1 leaves the resets out. It takes
root, for network namespaces.
"""

import glob
import os
import threading
import time

from rigs.admitted import Wired, connect, learner, saved, status, verified, within
from rigs.case import CONTROL, hit, say, verdict
from rigs.commands import ON_CLUSTER, ok, spawn

learner(
    inputs=2100,
    cells=250,
    homes=["n0", "n1"],
    more='[[sensor]]\nname = "s"\nto = "pupil.cells"\nchannels = 2\ndeadline = 5\ndelay = 20\n',
)
c = Wired(3)
c.up()
spawn(
    "run",
    "m.toml",
    "--out",
    "r",
    "--ticks",
    10**6,
    "--pace",
    "lockstep",
    "--split",
    "off",
    *ON_CLUSTER,
    out="run.out",
)
run = connect()
run.step(9000, {"s": [0, 0]})
ok(verified())
say("pages:", [os.path.getsize(f) for f in glob.glob("data/n0/*/pages/0/*")])
c.speed("n0", 3)
c.down("n1")
mark = run.saved()
began = time.time()
resets = 0


def step():
    for _ in range(1000):
        run.step(1, {"s": [0, 0]})
        time.sleep(0.1)


threading.Thread(target=step, daemon=True).start()


def reset():
    global resets
    for _ in range(50):
        time.sleep(2)
        resets += c.reset("n0")


if not CONTROL:
    threading.Thread(target=reset, daemon=True).start()
goes_on = within(75, lambda: saved() > mark, 0.5)
hit(CONTROL or resets or not goes_on, "no connection was reset before saving went on")
verdict(
    not goes_on and f"nothing was saved for 75 s; the run waits for {status().get('waiting')}",
    held=f"held: saving went on after {time.time() - began:.0f} s",
)
