"""A fork through a run's folder that has missed a resume links the archived chunks of a given-up history.

Right (disks.md, forks.md): a copy of the folder never gets chunks of another history,
and a fork has its parent's results. The control forks through the folder that resumed the run.
"""

import os
import shutil
import signal

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, ok, show
from rigs.shared_cluster import Cluster, model

cluster = Cluster("abc")
cluster.up()
model(mods=2, sensor=True)
os.mkdir("lab")
ARCHIVED = (*ON_CLUSTER, "--archive", "lab", "--archive-replicated")
ok(my("run", "m.toml", "--out", "first", "--ticks", 1000, "--rover", *ARCHIVED))
cluster.down(how=signal.SIGTERM)
shutil.copytree("data", "backup")
shutil.copytree("first", "second")
cluster.up()
ok(my("resume", "first", "--ticks", 13000))
cluster.down(how=signal.SIGTERM)
shutil.rmtree("data")
os.rename("backup", "data")
cluster.up()
ok(my("resume", "second", "--ticks", 13000))

parent = "second" if CONTROL else "first"
made = show("fork", parent, "--at", 13000, "--out", "f", "--ticks", 13500, "--pace", "off", *ARCHIVED)
if made[0] != 0:
    verdict(CONTROL and "the fork was refused")
own, inherited = (set(ok(my("export", run, "spikes", "--to", 13000)).splitlines()) for run in (parent, "f"))
show("verify", "f")
verdict(own != inherited and f"the fork lacks {len(own - inherited)} of its parent's {len(own)} spikes")
