"""Nodes that restart with their own, first cluster file give up a member that was added since, and save its
ticks a second time.

Machine a is replaced by d by the book: "No other node has to restart", so b and c keep their copies of the
file, as under systemd. `verify` passes. c is off for a while, and b and d save on. Then b's disk, the only
one that is lost, is restored from a backup, and b and c start. They admit each other without d, which is up
and has everything, and go on from the backup. Thousands of accepted samples and saved ticks that a reader had
are replaced. Every command has the present file, and there is no `--without`.

Right: a member that a node's file lacks is not given up for that. The run waits, or goes on with d's log. The
control gives b and c the present file.
"""

import os
import shutil
import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, show, spawn, thread_states, wait
from rigs.shared_cluster import Cluster, model, status, until

cluster = Cluster("abc")
shutil.copy("cluster.toml", "first.toml")  # the machines' own copy, as /etc/myelin/cluster.toml


def boot(*names):
    for n in names:
        own = "cluster.toml" if CONTROL or n == "d" else "first.toml"
        cluster.p[n] = spawn("node", "--cluster", own, "--name", n, "--data", "data/" + n, out=n + ".log")
    need(
        poll(lambda: all(f"{n}: up" in my("cluster", "status", "cluster.toml")[1] for n in names), 40),
        "the nodes did not start",
    )


boot(*"abc")
model(mods=2, sensor=True)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 600000, "--rover", *ON_CLUSTER, out="run.out")
until("r", 500)
cluster.write("abcd")
boot("d")
need(show("cluster", "up", "cluster.toml")[0] == 0, "adding d")
need(show("cluster", "drain", "cluster.toml", "a")[0] == 0, "the drain")
cluster.down("a", how=signal.SIGTERM)
need(cluster.retire("a")[0] == 0, "retiring a")
need(poll(lambda: my("verify", "r")[0] == 0, 40), "verify after the replacement")

cluster.down("c")
away = until("r", 1)["saved_ticks"]
cluster.p["b"].send_signal(signal.SIGSTOP)
need(poll(lambda: thread_states(cluster.p["b"].pid) == {"T"}, 30, 0.1), "b does not pause")
shutil.copytree("data/b", "backup")
cluster.p["b"].send_signal(signal.SIGCONT)
saved = until("r", away + 6000)["saved_ticks"] - 64
before = {t: my("export", "r", t, "--to", saved) for t in ("inputs", "spikes")}
need(all(b[0] == 0 for b in before.values()), "the export")
cluster.destroy("b")
os.rename("backup", "data/b")
boot("b", "c")
poll(lambda: (status("r").get("saved_ticks") or 0) > saved + 3000, 40)
show("stop", "r")
wait(command, 20)
show("verify", "r")
for t in before:
    after = my("export", "r", t, "--to", saved)
    if after[:2] != before[t][:2]:
        verdict(f"export {t} --to {saved} now gives other rows, with status {after[0]} {after[2][-200:]}")
verdict(None)
