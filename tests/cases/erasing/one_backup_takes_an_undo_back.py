"""While a node runs from a backup that is older than a `reclaim --undo`, readers get the undone history with
status 0. The others keep their ticks, and `verify` fails.

A mistaken `stop` gives ticks up, and the run is resumed a little. The operator backs the data folders up, and
undoes the stop on every node. The run goes on to 9,000 ticks, and `verify` passes. Then c loses its disk, and
is restored from that backup. All nodes are up, and no command is typed.

Right: "With every machine back and at most one disk lost, reading and resuming always work", and nothing is
taken back. The control starts c empty.
Cause: an undo leaves no trace that outranks the undone generation, and QuorumCheck::choose_generation takes
the highest that has had a leader, even from one disk.
"""

import glob
import os
import re
import shutil
import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, show
from rigs.shared_cluster import Cluster, model, status

DATA = ("--data", *(f"data/{name}" for name in "abcd"))


def record():
    return [my("export", "r", table, "--to", 9000) for table in ("inputs", "spikes")]


def await_verify():
    need(poll(lambda: my("verify", "r")[0] == 0, 40), "verify does not pass")


cluster = Cluster("abcd")
cluster.up()
model(mods=2, sensor=True, pins={0: "ab", 1: "ab"})
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--rover", "--pace", "off", *ON_CLUSTER))
cluster.down(how=signal.SIGTERM)
shutil.copytree("data", "old")
cluster.up()
ok(my("resume", "r", "--ticks", 6000))
cluster.down(how=signal.SIGTERM)
for name in "cd":
    shutil.rmtree("data/" + name)
    shutil.copytree("old/" + name, "data/" + name)
cluster.up(*"cd")
ok(show("stop", "r", "--without", "a", "--without", "b"))
cluster.up(*"ab")
need(poll(lambda: len(glob.glob("data/[ab]/*/record/1/*/*.given-up-*")) == 2, 40), "a and b follow")
await_verify()
ok(my("resume", "r", "--ticks", 1100))
cluster.down(how=signal.SIGTERM)
shutil.copytree("data/c", "backup")
number = need(re.findall(r"--undo (\d+)", my("reclaim", "r", *DATA)[2]), "no advice")[0]
ok(show("reclaim", "r", *DATA, "--undo", number, "--yes"))
cluster.up()
await_verify()
ok(show("resume", "r", "--ticks", 9000))
await_verify()
before = record()

cluster.destroy("c")
if not CONTROL:
    os.rename("backup", "data/c")
cluster.up("c")
poll(lambda: record() != before, 10)
poll(lambda: my("verify", "r")[0] == 0, 15)
show("verify", "r")
after = record()
rows = [len(table[1].splitlines()) for table in (before[0], after[0])]
verdict(
    after != before
    and f"{status('r').get('saved_ticks')} of 9000 ticks are left; export gives {rows[1]} of {rows[0]} "
    f"rows, with status {after[0][0]} {after[0][2][-300:]}"
)
