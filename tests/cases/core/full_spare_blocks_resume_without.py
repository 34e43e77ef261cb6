"""`resume --without` gives the free seat to a spare whose disk is full, and then refuses for good because
that "member" does not answer.

Five nodes. After a power cut one member is gone, and the first of the two other nodes has a full disk. Two
members and a sound spare are there. `resume --without GONE` fails, every time, and advises giving up the full
node too, as a second lost disk.

Right: the full node was no member, so the command begins again without it (docs/internals/founding.md,
"Founding it anew", step 4). The control has room on that disk.
"""

import time

from rigs.case import CONTROL, FOLDER, need, say, verdict
from rigs.commands import ON_CLUSTER, crash_all, kill, my, short, spawn
from rigs.core import Cluster, model, trace, until

model()
c = Cluster(5, head="exclusive = true\n")
c.up()
c.listening()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 3000, "--rover", *ON_CLUSTER, out="run.log")
nodes = need(until(500), "the run does not begin")["nodes"]
kill(command)
c.down()
crash_all()
gone = [n["name"] for n in nodes if n["roles"]][-1]
full = next(n["name"] for n in nodes if not n["roles"])
rest = [n for n in c.names if n != gone]
c.up(*rest)
c.listening(*rest)
time.sleep(1)
if not CONTROL:
    trace(c.p[full], "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=ENOSPC")
for _ in range(2):
    r = my("resume", "r", "--without", gone, t=60)
    if r[0] == 0:
        verdict()
say("with both given up:", short(my("resume", "r", "--without", gone, "--without", full, t=40), 200))
verdict(
    f"members were {[n['name'] for n in nodes if n['roles']]}; `resume --without {gone}` fails "
    f"twice: {short(r, 700).replace(FOLDER, '')}"
)
