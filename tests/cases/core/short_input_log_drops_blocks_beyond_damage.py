"""A node whose own input log is short deletes the blocks beyond the damage in its module log, which are the
last copy of saved ticks.

After a power cut, the two holders' module logs have a few bad bytes each, in different ticks, so they can
mend each other. n0 has one bad byte in its input log too. It starts first, takes the saved mark at which that
log now ends for the run's, finds its shortened tails level with that, and removes the segment. Once all are
up, the run's last saved ticks cannot be read.

Right: "the blocks beyond the damage are kept", and the record is whole. The control leaves the input log
alone.
"""

import glob
import os
import time

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, crash_all, kill, my, ok, short, spawn
from rigs.core import Cluster, model, status, until, verified

model(mods=1, homes=[["n0", "n1"]])
c = Cluster(3)
c.up()
c.listening()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--rover", *ON_CLUSTER, out="run.log")
need(until(3000), "the run does not begin")
before = ok(my("export", "r", "spikes", "--to", 3000))
kill(command)
c.down()
crash_all()


def flip(path, share):
    with open(path, "r+b") as f:
        f.seek(at := int(os.path.getsize(path) * share))
        byte = f.read(1)
        f.seek(at)
        f.write(bytes([byte[0] ^ 85]))


def segments():
    return {os.path.basename(f): os.path.getsize(f) for f in glob.glob(c.folder("n0") + "/module-log/*")}


for step in range(5):
    for node, share in (("n0", 0.35), ("n1", 0.6)):
        flip(c.folder(node) + "/module-log/0000000000", share + step / 100)
if not CONTROL:
    flip(c.folder("n0") + "/input-log/input.log", 0.2)
had = segments()
c.up("n0")
c.listening("n0")
time.sleep(1.5)
has = segments()
c.up("n1", "n2")
c.listening()
time.sleep(6)
say("stop:", short(my("stop", "r")))
say("verify:", short(verified(15), 250))
got = my("export", "r", "spikes", "--to", 3000, t=40)
if got[:2] == (0, before):
    verdict()
say(
    "resume:",
    short(my("resume", "r", "--ticks", status()["saved_ticks"], t=40), 300),
    "; the record is then",
    "whole" if my("export", "r", "spikes", "--to", 3000, t=40)[1] == before else "not whole",
)
verdict(
    f"alone, n0 cut its module log from {had} to {has}; with all back, export: rc={got[0]} {got[2].strip()}"
)
