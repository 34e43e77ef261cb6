"""A command that waits with `--wait` goes on waiting beside added, idle machines.

A long run has all three nodes, and a second command waits. Six machines are then added with `cluster up`, of
which the long run takes at most two.

Right: the waiting command runs on the idle ones. CONTROL=1 adds them before it is typed.
"""

import time

from rigs.admitted import LAUNCHED, Cluster, model, tail, until
from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, ok, spawn, wait

model(sensor=False)
c = Cluster(3, LAUNCHED)
ok(my("cluster", "up", "cluster.toml"))
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--nodes", 3, *ON_CLUSTER)
until(100)


def add():
    c.write([f"n{i}" for i in range(9)])
    ok(my("cluster", "up", "cluster.toml"))


words = ("run", "m.toml", "--ticks", 200, "--nodes", 3, "--wait", *ON_CLUSTER)
if CONTROL:
    add()
waiting = spawn(*words, "--out", "b", out="b.out")
time.sleep(4)
if not CONTROL:
    add()
ended = wait(waiting, 40)
later = my(*words, "--out", "c", t=20)
verdict(
    ended != 0
    and f"40 s after six machines were added the command still waits ({tail('b.out', 1)[:90]!r}); "
    f"the same command typed later ends with {later[0]}"
)
