"""In a run that has been stopped and resumed, one damaged `outcome` file makes `verify` fail until the run
ends.

`verify` is the go-ahead for switching the next machine off, and running nodes are to repair what it finds.
This file they never do.

Right: `verify` passes again within seconds. The control flips a byte of the node's `setup` instead.
"""

import os

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, short, spawn
from rigs.core import Cluster, model, until, verified

model()
c = Cluster(3)
c.up()
c.listening()
ok(my("run", "m.toml", "--out", "r", "--ticks", 500, "--rover", *ON_CLUSTER))
ok(verified())
command = spawn("resume", "r", "--ticks", 10**6, out="run.log")
need(until(1500), "the run does not go on")
ok(verified())
path = c.folder("n1") + ("/setup" if CONTROL else "/outcome")
if not os.path.exists(path):
    verdict(held="held: a live run keeps no outcome")
with open(path, "r+b") as f:
    f.seek(at := os.path.getsize(path) // 2)
    byte = f.read(1)
    f.seek(at)
    f.write(bytes([byte[0] ^ 85]))
said = verified(25)
if said[0]:
    c.down("n1")
    c.up("n1")
    said = verified(20)
verdict(said[0] != 0 and f"after 45 s and a restart of the node, verify still says: {short(said)}")
