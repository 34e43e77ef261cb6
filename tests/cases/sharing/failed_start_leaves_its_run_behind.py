"""A `run` that cannot start, since two of its three nodes are down, leaves its folder and an unfinished run
behind.

It says "the nodes have begun the run", which one member of three cannot do. Once the nodes are up, the same
command is refused for its folder, and `cluster runs` lists an unfinished run. 0.3.0 took both away, after 30
s where this takes 10.

Right: nothing stays, and the same command works. CONTROL=1 has no node up at the first try.
"""

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, short, show
from rigs.shared_cluster import Cluster, model, runs

c = Cluster("abc")
if not CONTROL:
    c.up("a")
words = "run", model(), "--out", "r", "--ticks", 500, *ON_CLUSTER
need(show(*words)[0] == 1, "the first try did not fail")
c.up(*[n for n in "abc" if n not in c.p])
left = len(runs())
again = show(*words)
verdict(
    left and f"{left} run is left on the nodes", again[0] != 0 and "the same command again: " + short(again)
)
