"""`cluster drain` of the node that keeps a module's copy in a second zone neither ends nor says why.

Three zones of two nodes. A module is pinned to both nodes of one zone, so a third holder in another zone
stores its ticks. Draining that node moves its other modules at once, and then waits in silence for as long as
the run lasts, though three other nodes could take the copy.

Right: the drain hands the copy over and returns, or is refused with a reason (sharing.md).

CONTROL=1 drains the other node of that zone.
"""

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, short, spawn
from rigs.shared_cluster import Cluster, holders, model, status, until

c = Cluster("abcdef", zones=zip("abcdef", "xxyyzz"))
c.up()
model(pins={0: "ab"})
spawn("run", "m.toml", "--out", "A", "--ticks", 600000, *ON_CLUSTER, "--nodes", 6, out="A.out")
third = need([n for n in holders(until("A", 2500), "m0") if n not in "ab"], "no third holder")[0]
if CONTROL:
    third = next(n for n in c.names if n != third and c.zones[n] == c.zones[third])
r = my("cluster", "drain", "cluster.toml", third, t=75)
verdict(
    r[0] == "HUNG"
    and f"the drain of {third} still waits after 75 s, m0 is on {holders(status('A'), 'm0')}; {short(r)}",
    held=short(r),
)
