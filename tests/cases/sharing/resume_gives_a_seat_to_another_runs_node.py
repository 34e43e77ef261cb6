"""`resume --without` gives a seat of the input log to a node that is busy with another run, and can then not
go on.

Seven nodes: A has three, B has three, one is idle. One of A's machines dies, and another restarts. As
promises.md advises, the user ends A's command and types `resume A --without GONE`. That sets the log up again
on one of B's nodes, and fails with "node X refuses the run". X now counts among "the nodes that hold" A, so
every later resume is refused until B ends, though the idle node is still there.

Right: "`resume` ... takes idle ones in place of those that are gone", and "A node takes part in one run at a
time" (sharing.md).

CONTROL=1 restarts both of A's remaining nodes, so that none calls the run running.
"""

import time

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, kill, my, short, show, spawn
from rigs.shared_cluster import Cluster, members, model, status, until

c = Cluster("abcdefg")
c.up()
model("a.toml", pins={0: "ab", 1: "ab", 2: "ab", 3: "bc"})
model("b.toml", pins={0: "de", 1: "ef"})
a = spawn("run", "a.toml", "--out", "A", "--ticks", 10000, *ON_CLUSTER, "--nodes", 3, out="A.out")
until("A", 200)
spawn("run", "b.toml", "--out", "B", "--ticks", 600000, *ON_CLUSTER, "--nodes", 3, out="B.out")
until("B", 200)
c.down("c")
restarted = "ab" if CONTROL else "b"
c.down(*restarted)
c.up(*restarted)
time.sleep(2)
kill(a)
first = show("resume", "A", "--without", "c", t=60)
if first[0] == 0:
    verdict(None, held=f"A finished, with the members {members(status('A'))}")
second = my("resume", "A", "--without", "c", t=60)
verdict(
    f"g is idle, B has d, e, f, and A's members are {members(status('A'))}; resume: {short(first)} "
    f"|| again: {short(second)}"
)
