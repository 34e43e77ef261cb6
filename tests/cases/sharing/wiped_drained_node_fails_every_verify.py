"""A drained node whose data folder is removed while it still runs makes `verify` fail for every run of the
cluster.

The run here never used that node, and `cluster runs` says that it has two good copies.

Right: `verify` passes, since a drained node holds nothing that a run needs (sharing.md). It prints "has been
moved or removed: put it back" five times, with status 1, for as long as that node runs.

CONTROL=1 ends the node before its folder is removed.
"""

import shutil
import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, short, show
from rigs.shared_cluster import Cluster, model, runs

cluster = Cluster("abcd")
cluster.up()
model()
need(show("cluster", "drain", "cluster.toml", "d")[0] == 0, "the drain")
if CONTROL:
    cluster.down("d", how=signal.SIGTERM)
shutil.rmtree("data/d")
need(
    show("run", "m.toml", "--out", "A", "--ticks", 1000, "--pace", "off", "--nodes", 3, *ON_CLUSTER)[0] == 0,
    "the run",
)
need(poll(lambda: runs()[0]["two_copies"], 30), "two good copies")
passed = poll(lambda: my("verify", "A")[0] == 0, 20, 2)
verdict(None if passed else "verify fails for a run with two good copies: " + short(my("verify", "A"), 150))
