"""`stop --without` gives a seat of the input log and modules to a node that is drained.

Five nodes, of which d is drained and still running. A run on a, b and c halts in a power cut, and c does not
come back. `stop --without c` sets the log up again on a, b and d, and makes d a holder, though e is idle. The
operator, who was told that d can go, switches it off, and the run can no longer be resumed without giving up
a second member.

Right: "A drained node gets no work until it is restarted, or given `cluster drain FILE NAME --undo`"
(sharing.md).

CONTROL=1 uses `resume --without c` in place of the stop.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, my, short, show, spawn
from rigs.shared_cluster import Cluster, members, model, status, until

c = Cluster("abcde")
c.up()
model(pins={0: "ab", 1: "bc"})
need(my("cluster", "drain", "cluster.toml", "d")[0] == 0, "drain")
a = spawn("run", "m.toml", "--out", "A", "--ticks", 6000, *ON_CLUSTER, "--nodes", 3, out="A.out")
until("A", 500)
kill(a)
c.down("a", "b", "c")
c.up("a", "b")
time.sleep(2)
need(show("resume" if CONTROL else "stop", "A", "--without", "c")[0] == 0, "the command failed")
s = status("A")
d = [n for n in s["nodes"] if n["name"] == "d" and (n["roles"] or n["modules"])]
c.down("d")
later = my("resume", "A", "--ticks", 6500, "--without", "c")
verdict(
    d and f"drained d has {d[0]['roles']} and {d[0]['modules']}; once it is stopped, resume: {short(later)}",
    held=f"the members are {members(s)}; a later resume has status {later[0]}",
)
