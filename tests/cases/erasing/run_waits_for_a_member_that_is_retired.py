"""A run that waits for a dead member goes on waiting after `cluster up` with a file that lacks it.

c dies for good and b restarts, so only a votes. The operator takes c out of the file, and types `cluster up`.

Right: the run goes on, or the command says what ends the wait, and that works.
CONTROL=1 starts c again.
"""

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, kill, poll, show, spawn
from rigs.shared_cluster import Cluster, model, status, until

cluster = Cluster("abc")
cluster.up()
model(mods=2)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 600000, *ON_CLUSTER, out="run.out")
until("r", 500)
cluster.down("c", "b")
cluster.up("b")
saved = until("r", 1)["saved_ticks"]
if CONTROL:
    cluster.up("c")
else:
    cluster.write("abd")
    cluster.up("d")
    if "--without c" in show("cluster", "up", "cluster.toml")[2]:
        kill(command)
        spawn("resume", "r", "--without", "c", out="run.out")
verdict(not poll(lambda: (status("r").get("saved_ticks") or 0) > saved + 1000, 40) and "the run still waits")
