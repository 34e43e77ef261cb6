"""`delete` erases a halted run while all three of its members are silent, because two former members remember
an earlier end.

A run ends at tick 500 on a, b and c. Machines a and b break down in turn, and are replaced by d and e by the
book. The run is resumed, and the power is cut in the middle of it. a and b, mended and listed again, are up
before c, d and e. `delete RUN`, with the present folder and cluster file, exits 0, and the others erase the
run as they return.

Right (12.5): "It refuses a run that is in progress, or halted on a cluster", and erases "no run whose nodes
are silent". The control starts all nodes first.
"""

import glob

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, my, poll, short, show, spawn
from rigs.shared_cluster import Cluster, model, runs, until

cluster = Cluster("abc")
cluster.up()
model(mods=2, sensor=True, pins={0: "ab", 1: "ab"})
need(
    my("run", "m.toml", "--out", "r", "--ticks", 500, "--rover", "--pace", "off", *ON_CLUSTER)[0] == 0, "run"
)
for old, new in "ad", "be":
    cluster.down(old)
    cluster.write([n for n in cluster.names if n != old] + [new])
    cluster.up(new)
    need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
    need(poll(lambda: runs()[0]["two_copies"] and my("verify", "r")[0] == 0, 60, 1), "two good copies")
command = spawn("resume", "r", "--ticks", 10**8, out="resume.out")
until("r", 5000)
run = runs()[0]["id"]
kill(command)
cluster.down()
cluster.write("abcde")
cluster.up(*("abcde" if CONTROL else "ab"))
deleted = show("delete", "r", "--yes")
if not CONTROL:
    cluster.up(*"cde")
if deleted[0] == 0:
    poll(lambda: not glob.glob("data/*/" + run), 30)
verdict(
    deleted[0] == 0
    and f"delete gave {short(deleted, 200)}; {len(glob.glob('data/*/' + run))} nodes still have the run"
)
