"""Anybody's `run` restarts nodes that were drained and stopped, and saves its ticks on them; they go when the
machines do.

A cluster with a launch template retires three old machines, a, b and c. Each is drained and stopped, one at a
time, and the operator is told that it can go. Before the file is edited, a user types `run`. It starts the
three again, which ends their drain, says only "started 3 of 6 nodes", and runs on them, since the others are
busy. It ends with status 0. The operator, who knows the nodes as drained and stopped, switches the machines
off and takes them out of the file. The run's record and its accepted samples are gone for good.

Right: "A drained node gets no work until it is restarted" (sharing.md) is of use only if the operator decides
on that restart. A `run` leaves drained nodes alone, and is refused or waits; or its data survives.

CONTROL=1 leaves the drained nodes running until the machines go.
"""

import os
import re
import shutil
import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, mine, my, poll, short, show, spawn
from rigs.shared_cluster import Cluster, model, until

c = Cluster("abcdef", launch=True)
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
model(sensor=True)
model("long.toml", pins={0: "de", 1: "ef"})


def pids():
    return dict(re.findall(r"(\w+): up, process (\d+)", my("cluster", "status", "cluster.toml")[1]))


def stop(n):
    if (pid := int(pids().get(n, 0))) in set(mine()):
        os.kill(pid, signal.SIGTERM)
        need(poll(lambda: pid not in set(mine()), 20), "a node does not stop")


spawn("run", "long.toml", "--out", "long", "--ticks", 600000, *ON_CLUSTER, "--nodes", 3)
until("long", 100)
for n in "abc":
    need(show("cluster", "drain", "cluster.toml", n)[0] == 0, "drain")
    if not CONTROL:
        stop(n)
r = show("run", "m.toml", "--out", "A", "--ticks", 2000, *ON_CLUSTER, "--rover")
if r[0] != 0:
    verdict(None, held="the run was refused: " + short(r))
before = my("digest", "A")
for n in "abc":
    stop(n)
    shutil.rmtree("data/" + n)
c.retire(*"abc")
after = my("digest", "A")
verdict(
    after[:2] != before[:2] and f"run: {short(r)} || after the drained machines went, digest: {short(after)}",
    held="the record is whole",
)
