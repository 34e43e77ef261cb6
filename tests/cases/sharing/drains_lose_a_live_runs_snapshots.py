"""Two drains, one after the other, lose snapshots of a live run for good. No fault is needed.

A live run has stored the snapshots that --snapshot-at asked for, each on a module's two holders. One holder
is drained, and its machine goes as soon as the drain has returned. Many snapshots then have one copy. The
other holder is drained likewise. Dozens now have none, and `verify` says "no copy is left of the snapshots at
these ticks". A fork from there has to recompute them.

Right: a drain "returns once the node holds nothing that a run needs" (sharing.md), and fails if "that would
cost a copy" (commands.md).

CONTROL=1 keeps each drained node running for 12 s more.
"""

import glob
import os
import shutil
import signal
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, show, spawn
from rigs.shared_cluster import Cluster, model, until

c = Cluster("abcdef")
c.up()
model(size=[20000, 100, 100, 100], pins={0: "ab", 1: "bc"})
asked = [word for tick in range(50, 8000, 50) for word in ("--snapshot-at", tick)]
a = spawn(
    "run",
    "m.toml",
    "--out",
    "A",
    "--ticks",
    600000,
    *ON_CLUSTER,
    "--nodes",
    6,
    "--no-default-snapshots",
    *asked,
    out="A.out",
)
until("A", 9000)


def snapshots():
    return {
        f.split("/", 3)[3]
        for f in glob.glob("data/*/*/**", recursive=True)
        if "snapshot" in f and os.path.isfile(f)
    }


before = need(snapshots(), "no snapshots")
need("no copy" not in "".join(my("verify", "A")[1:]), "snapshots are missing already")
for n in "ab":
    if show("cluster", "drain", "cluster.toml", n)[0] == 0:
        time.sleep(12 if CONTROL else 0)
        c.down(n, how=signal.SIGTERM)
        shutil.rmtree("data/" + n)
time.sleep(5)
need(my("stop", "A")[0] == 0, "stop")
v = my("verify", "A")
lost = "no copy is left of the snapshots" in v[1] + v[2]
evidence = (
    f"{len(before - snapshots())} of {len(before)} snapshot files are on no disk; verify: "
    f"{(v[1] + v[2])[:400]}"
)
verdict(lost and evidence, held=evidence)
