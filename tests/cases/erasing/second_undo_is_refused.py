"""`reclaim --undo` works only once for a run. After a second mistaken `stop` it refuses the number that it
has just advised, and the ticks cannot be brought back.

A run has 6,000 ticks on a and b. `stop --without a --without b` beside an old disk ends it at 1,000, and
`reclaim --undo` brings all back. Later the same happens again. Now `--undo` fails with "that takes the copy
of the run's folder with which the earlier ticks were saved", though this is that folder.

Right: the ticks come back. The control leaves the first mistake out.
"""

import glob
import re
import shutil
import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, short, show
from rigs.shared_cluster import Cluster, model, status

DATA = ("--data", *(f"data/{name}" for name in "abcd"))


def record():
    return [my("export", "r", table, "--to", 6000)[:2] for table in ("inputs", "spikes")]


def aside(name):
    return glob.glob(f"data/{name}/*/record/1/*/*.given-up-*")


def mistake():
    """Leaves the nodes stopped, and gives the number that `reclaim` advises."""
    cluster.down(how=signal.SIGTERM)
    for name in "cd":
        shutil.rmtree("data/" + name)
        shutil.copytree("old/" + name, "data/" + name)
    cluster.up(*"cd")
    ok(show("stop", "r", "--without", "a", "--without", "b"))
    cluster.up(*"ab")
    need(poll(lambda: aside("a") and aside("b") and my("verify", "r")[0] == 0, 40), "a and b follow")
    cluster.down(how=signal.SIGTERM)
    return need(re.findall(r"--undo (\d+)", show("reclaim", "r", *DATA)[2]), "no advice")[0]


cluster = Cluster("abcd")
cluster.up()
model(mods=2, sensor=True, pins={0: "ab", 1: "ab"})
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--rover", "--pace", "off", *ON_CLUSTER))
cluster.down(how=signal.SIGTERM)
shutil.copytree("data", "old")
cluster.up()
ok(my("resume", "r", "--ticks", 6000))
before = record()
if not CONTROL:
    ok(show("reclaim", "r", *DATA, "--undo", mistake()))
    cluster.up()
    need(poll(lambda: my("verify", "r")[0] == 0, 40) and record() == before, "the first undo")
undone = show("reclaim", "r", *DATA, "--undo", mistake())
cluster.up()
poll(lambda: my("verify", "r")[0] == 0, 20)
ticks = status("r").get("saved_ticks")
verdict(record() != before and f"{ticks} of 6000 ticks are left, after `--undo` gave {short(undone)}")
