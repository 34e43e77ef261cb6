"""A plain `reclaim` "puts back only what belongs to the run's present history". But it puts back chunks of a
history that was given up, and readers then get those spikes with status 0.

Beside an old disk, `stop --without a --without b` gives the ticks from 1,000 on up, and the run is resumed
with other input. b returns after that with a damaged `setup`, and rightly sets all its ticks aside. The
operator finds files named `*.given-up-N`, and types `reclaim` as the changelog says.

Right: those chunks stay aside. In the control b's `setup` is whole.
"""

import glob
import shutil
import signal

import myelin
from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, short, show, spawn, wait
from rigs.shared_cluster import Cluster, holders, model, status, until


def go_on(value, *more):
    command = spawn("resume", "r", "--ticks", 5000, *more, out="run.out")
    until("r", 1100)
    with myelin.connect("r") as run:
        run.send("range", run.tick() + 300, [value] * 32)
    need(wait(command, 90) == 0, "resume")
    return ok(my("export", "r", "spikes", "--to", 4096))


cluster = Cluster("abcd")
cluster.up()
model(mods=2, sensor=True, pins={0: "ab", 1: "ab"})
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, *ON_CLUSTER))
cluster.down(how=signal.SIGTERM)
shutil.copytree("data", "old")
cluster.up()
given_up = go_on(5.0)
cluster.down(how=signal.SIGTERM)
for name in "cd":
    shutil.rmtree("data/" + name)
    shutil.copytree("old/" + name, "data/" + name)
cluster.up(*"cd")
ok(show("stop", "r", "--without", "a", "--without", "b"))
cluster.up("a")
present = go_on(10.0, "--without", "b")
hit(present != given_up, "the histories are the same")

if not CONTROL:
    with open(glob.glob("data/b/*/setup")[0], "r+b") as setup:
        setup.seek(100)
        setup.write(b"damage")
cluster.up("b")
need(
    poll(lambda: glob.glob("data/b/*/record/1/*/*.given-up-*") and my("verify", "r")[0] == 0, 40), "b follows"
)
cluster.down(how=signal.SIGTERM)
ok(show("reclaim", "r", "--data", *glob.glob("data/*")))
cluster.up()
poll(lambda: my("verify", "r")[0] == 0, 5)
verified = show("verify", "r")
faults = [verified[0] != 0 and "verify gives " + short(verified, 200)]
holder = holders(status("r"), "m0")[0]
cluster.destroy(holder)
cluster.up(holder)
need(poll(lambda: len(glob.glob(f"data/{holder}/*/record/[01]/*/00000000")) == 2, 40), "the repair")
code, rows, _ = my("export", "r", "spikes", "--to", 4096)
others = len(set(rows.splitlines()) - set(present.splitlines()))
verdict(
    *faults, others and f"after {holder} has been refilled, export gives {others} other spikes, status {code}"
)
