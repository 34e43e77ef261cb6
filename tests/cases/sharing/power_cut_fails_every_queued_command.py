"""When the nodes are away for two seconds, every command that waits with --wait fails.

Run A has the three nodes, and B and D wait for them. All nodes are killed, and are back 2 s later with their
disks. A's command resumes A by itself. B and D both end with status 1: "node a refuses the run: another run
is in progress", which is the very thing that --wait is to wait for. A night's queue is gone.

Right: "With --wait, commands are served in the order in which they came" (sharing.md). B and D run after A.

CONTROL=1 leaves the nodes alone.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, spawn, wait
from rigs.shared_cluster import Cluster, last, model, notes, queued, until

c = Cluster("abc")
c.up()
model()
a = spawn("run", "m.toml", "--out", "A", "--ticks", 12000, *ON_CLUSTER, out="A.out")
until("A", 500)
waiters = {}
for name in "BD":
    waiters[name] = spawn(
        "run", "m.toml", "--out", name, "--ticks", 500, *ON_CLUSTER, "--wait", out=name + ".out"
    )
    queued(name + ".out")
if not CONTROL:
    c.down()
    time.sleep(2)
    c.up()
need(wait(a, 60) == 0, "A did not finish: " + notes("A.out"))
failed = [f"{n}: status {p.poll()}, {last(n + '.out')}" for n, p in waiters.items() if wait(p, 30) != 0]
verdict("; ".join(failed), held="both queued runs were served")
