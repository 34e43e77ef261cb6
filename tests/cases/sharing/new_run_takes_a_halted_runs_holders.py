"""After a power cut a new run takes a halted run's nodes if just one of its three members is not back.

Run A has six of seven nodes. The power is cut, and one member does not come back; the two others do. A's
three nodes that are no members, and hold its modules, now count as free: `cluster runs` does not list them,
and another user's `run` takes them. `resume A --without GONE` is then refused for as long as that run lasts,
while A's members stay reserved.

Right: "A run keeps all its nodes until it ends, also while it is halted" (sharing.md). known-issues.md admits
this only "if none of the three that keep its input log is back yet".

CONTROL=1 brings all nodes back.
"""

import os
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, my, poll, short, spawn, text
from rigs.shared_cluster import Cluster, members, model, notes, status, until

c = Cluster("abcdefg")
c.up()
model(pins={0: "ab", 1: "cd", 2: "ef"})
model("b.toml")
a = spawn("run", "m.toml", "--out", "A", "--ticks", 60000, *ON_CLUSTER, "--nodes", 6, out="A.out")
gone = members(until("A", int(os.environ.get("TICKS", 6000))))[0]
kill(a)
c.down()
c.up(*[n for n in c.names if n != gone or CONTROL])
time.sleep(5)
b = spawn("run", "b.toml", "--out", "B", "--ticks", 600000, *ON_CLUSTER, out="B.out")
need(poll(lambda: b.poll() is not None or "tick " in text("B.out"), 60), "B neither began nor failed")
if b.poll() is not None:
    verdict(None, held="the new run was refused: " + notes("B.out"))
taken = [n["name"] for n in status("B")["nodes"]]
verdict(
    f"A has a to f, {gone} is down, and B runs on {taken}; resume A: "
    f"{short(my('resume', 'A', '--without', gone, t=20))}"
)
