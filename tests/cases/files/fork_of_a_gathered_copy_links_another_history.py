"""A fork of a gathered copy, made on the cluster, gets the chunks of the original's other history.

The copy has its original's id. With HOW=backup the cluster is then set back to a backup of tick 1,000 and
resumed. With HOW=without, `stop --without` gives ticks up. The fork must have the copy's spikes.

CONTROL=1 deletes the original before the fork.
"""

import os
import shutil
import signal

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, ok, show
from rigs.shared_cluster import Cluster, model

BACKUP = os.environ.get("HOW", "backup") == "backup"

cluster = Cluster("abc")
cluster.up()
model(mods=2, sensor=True, pins={0: "ab", 1: "bc"} if BACKUP else None)
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--rover", *ON_CLUSTER))
cluster.down(how=signal.SIGTERM)
for folder in ("data", "r"):
    shutil.copytree(folder, "backup/" + folder)
cluster.up()
ok(my("resume", "r", "--ticks", 13000))
ok(show("gather", "r", "--out", "g"))
cluster.down(how=signal.SIGTERM)
if BACKUP:
    for folder in ("data", "r"):
        shutil.rmtree(folder)
        os.rename("backup/" + folder, folder)
    cluster.up()
else:
    shutil.rmtree("data")
    os.mkdir("data")
    os.rename("backup/data/a", "data/a")
    cluster.write("ade")
    cluster.up()
    ok(show("stop", "r", "--without", "b", "--without", "c"))
ok(show("resume", "r", "--ticks", 13000))
if CONTROL:
    ok(show("delete", "r", "--yes"))
ok(show("fork", "g", "--at", 13000, "--out", "f", "--ticks", 13500, "--pace", "off", *ON_CLUSTER))
parent, fork = (set(my("export", run, "spikes", "--to", 13000)[1].splitlines()) for run in "gf")
counts = f"it has {len(parent & fork)} of its parent's {len(parent)} rows, and {len(fork - parent)} others"
verdict(
    (parent != fork or not parent) and counts,
    show("verify", "f")[0] != 0 and "the fork fails `verify`",
    held=counts,
)
