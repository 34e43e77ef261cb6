"""`cluster down` exits 0 and leaves paused nodes running, after their data folder was swapped for a linked
copy.

Right (commands.md: status 1 if "a node may still be running"): the nodes are ended, or the status is 1.
CONTROL=1 leaves the folder alone.
"""

import os
import time

from rigs.admitted import CONT, LAUNCHED, STOP, Cluster
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import mine, my, ok, sh, short, tell

c = Cluster(3, LAUNCHED)
ok(my("cluster", "up", "cluster.toml"))
nodes = list(mine())
need(len(nodes) >= 3, "no nodes")
tell(nodes, STOP)
if not CONTROL:
    os.rename("data", "old")
    sh("cp", "-al", "old", "data")
down = my("cluster", "down", "cluster.toml")
say("down:", short(down))
tell(list(mine()), CONT)
time.sleep(3)
left = [n for n in c.names if c.listens(n)]
verdict(down[0] == 0 and left and f"cluster down: {short(down, 120)}; once woken, {left} still serve")
