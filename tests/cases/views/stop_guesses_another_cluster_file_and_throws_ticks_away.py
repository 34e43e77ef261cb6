"""After the cluster file is renamed, `stop` silently takes a newer file beside the key that lists fewer
nodes, and throws saved ticks away.

A run is live on six nodes. One member restarts early on, and loses its seat. The operator renames
cluster.toml to all.toml, and writes small.toml beside it, with three of the nodes, for small experiments.
That file is never given to any command. `myelin stop RUN` takes it for the run's, since it is the newer,
counts the three members as given up, and founds the log anew from the former member's old copy. All nodes
then set the later ticks and samples aside.

Right: `stop` ends the run at its last saved tick, or refuses. The control only renames the file.
"""

import os
import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, poll, short, show, spawn
from rigs.shared_cluster import Cluster, members, model, runs, until
from rigs.views import difference, given_up, must_read, read

cluster = Cluster("abcdef")
cluster.up()
model(mods=2, sensor=True)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 90000, "--rover", *ON_CLUSTER, out="run.log")
former = members(until("r", 300))[-1]
cluster.down(former)
need(poll(lambda: former not in members(until("r", 1)), 20), "the seat does not move")
cluster.up(former)
state = until("r", 10000)
saved, seats = state["saved_ticks"], members(state)
hit(former not in seats, "the seat went back")
before = must_read("r", saved)
os.rename("cluster.toml", "all.toml")
if not CONTROL:
    cluster.write([n for n in "abcdef" if n not in seats], "small.toml")
stopped = show("stop", "r", t=45)
os.rename("all.toml", "cluster.toml")
poll(lambda: all(r["state"] != "running" for r in runs()), 20)
time.sleep(8)
show("cluster", "runs", "cluster.toml")
lost = difference(before, read("r", saved))
verdict(
    lost
    and f"stop gave {short(stopped, 200)}. Of {saved} ticks that had been read, with the first name "
    f"restored: {lost}. "
    f"{given_up()} chunks are renamed to *.given-up-*"
)
