"""A resumed run never takes an idle machine for a dead one, if that machine was added after the run's first
start.

A run is made on a cluster of three. The cluster grows to six, and the run is resumed: it takes its three
nodes, and leaves three idle. One of its nodes dies. The run stays on two machines, with two members, beside
three idle nodes, so the next fault halts it.

Right: "When one of its nodes has been down for 3 s, a run takes another of those that it left, if one is
idle" (sharing.md).

CONTROL=1 has six nodes from the start.
"""

import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, spawn
from rigs.shared_cluster import Cluster, model, notes, status, until

c = Cluster("abcdef" if CONTROL else "abc")
c.up()
model(pins={0: "ab", 1: "bc"})
need(my("run", "m.toml", "--out", "A", "--ticks", 100, *ON_CLUSTER, "--nodes", 3)[0] == 0, "run")
c.down(how=signal.SIGTERM)
c.write("abcdef")
c.up()
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
spawn("resume", "A", "--ticks", 600000, out="A.out")
until("A", 1500)
c.down("c")


def up():
    return [
        n["name"]
        for n in status("A").get("nodes", [])
        if n["up"] and n["name"] != "c" and (n["roles"] or n["modules"])
    ]


poll(lambda: len(up()) >= 3, 30, 1)
evidence = f"the run works on {up()}; {notes('A.out')}"
verdict(len(up()) < 3 and "30 s after c died, with d, e and f idle, " + evidence, held=evidence)
