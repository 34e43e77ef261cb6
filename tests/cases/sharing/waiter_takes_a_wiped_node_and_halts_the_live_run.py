"""After a power cut in which one node loses its disk, a command that waits takes that node, and the live run
never goes on.

Run A has the three nodes, and B waits with --wait. The power is cut. Node a comes back first, with an empty
disk, and b and c follow with theirs. B begins on a alone, is refused by b or c, and ends with status 1,
leaving its run on a ("the nodes have begun the run, so its folder stays"). A needs all three of its restarted
members, so it stands still until somebody types `myelin stop B`. Its command never names B.

Right: "A waiting command outlasts restarts and outages of the nodes", and "A run keeps all its nodes until it
ends, also while it is halted" (sharing.md). A goes on, and B follows when A is stopped.

CONTROL=1 leaves a's disk.
"""

import os
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, spawn, wait
from rigs.shared_cluster import Cluster, last, model, queued, status, until

c = Cluster("abc")
c.up()
model()
a = spawn("run", "m.toml", "--out", "A", "--ticks", 600000, *ON_CLUSTER, out="A.out")
until("A", 500)
words = "run", "m.toml", "--out", "B", "--ticks", 500, *ON_CLUSTER, "--wait"
b = spawn(*words, out="B.out")
queued("B.out")
need(a.poll() is None, "A ended early")
c.down()
time.sleep(3)
if not CONTROL:
    c.destroy("a")
c.up("a")
poll(lambda: os.path.exists("data/a/current") and os.path.exists("B/run.json"), 4)
c.up("b", "c")
saved = int(poll(lambda: status("A").get("saved_ticks"), 70) or 0)
if not poll(lambda: (status("A").get("saved_ticks") or 0) > saved + 1000, 120):
    verdict(f"A stands near saved tick {saved}; B: {last('B.out')}")
need(my("stop", "A")[0] == 0, "the stop")
verdict(wait(b, 120) != 0 and f"B: status {b.poll()}, {last('B.out')}", held="A went on, and B followed")
