"""A chunk that is lost on both holders is neither recomputed nor reported, if a spare that was added later is
down.

A live run gets a spare by `cluster up`, and that spare dies. Then one holder loses a file of a module's
record, and the other its disk. The run goes on for 20 s more, and ends with status 0 and "some saved ticks
have only one copy for now". They have none: `digest` fails. With a dead node that the run began with, the
chunk is recomputed.

Right: the command recomputes the ticks (recomputing.md), or "stops with status 1, and names the module and
the ticks" (promises.md).

CONTROL=1 has the dead spare in the run from the start.
"""

import glob
import os

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, short, spawn, wait
from rigs.shared_cluster import Cluster, model, notes, until

c = Cluster("abcde" if CONTROL else "abcd")
c.up()
model(pins={0: "ab", 1: "cd", 2: "cd", 3: "cd"})
a = spawn("run", "m.toml", "--out", "A", "--ticks", 32000, *ON_CLUSTER, out="A.out")
until("A", 500)
if not CONTROL:
    c.write("abcde")
    c.up("e")
    need("is now a spare" in my("cluster", "up", "cluster.toml")[2], "the run took no spare")
c.down("e")
until("A", 9500)
os.remove(min(glob.glob("data/a/*/record/0/*/*")))
c.destroy("b")
c.up("b")
rc = wait(a, 90)
d = my("digest", "A")
evidence = f"run: status {rc}, {notes('A.out')[-400:]} || digest: {short(d)}"
verdict(rc in (0, None) and d[0] != 0 and evidence, held=evidence)
