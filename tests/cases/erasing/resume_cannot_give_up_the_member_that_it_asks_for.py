"""`resume` of a halted run advises `--without d`, and then refuses that: "the run's cluster has no node d".

A run's command is gone (its terminal was closed), and the run goes on. Machine c is replaced by d by the
book, and d gets c's seat in the input log. In a power cut d dies, and it is replaced by e by the book. a and
b have everything. `resume` now asks for the operator's word on d, but does not take it.

Right: `resume` goes on, by itself or with the option that it advises. The control opens the folder with `stop
--without d` first, which does know d.
"""

import re

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, my, poll, short, show, spawn
from rigs.shared_cluster import Cluster, members, model, status, until

cluster = Cluster("abc")
cluster.up()
model(mods=2, sensor=True)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 900000, "--rover", *ON_CLUSTER, out="run.out")
until("r", 1000)
kill(command)


def replace(old, new):
    cluster.write([n for n in cluster.names if n != old] + [new])
    cluster.up(new)
    need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")


cluster.down("c")
replace("c", "d")
need(poll(lambda: "d" in members(status("r")) and my("verify", "r")[0] == 0, 90, 1), "d takes the seat")
cluster.down(*"abd")
cluster.write("abe")
cluster.up(*"abe")
need(show("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
end = until("r", 1)["saved_ticks"] + 2000
if CONTROL:
    show("stop", "r", "--without", "d")
first = last_try = show("resume", "r", "--ticks", end)
if first[0] != 0 and (advice := re.search(r"`myelin (resume [^`]*)`", first[2])):
    last_try = show(*advice[1].split())
verdict(last_try[0] != 0 and f"resume gave {short(first, 400)}; as advised: {short(last_try, 300)}")
