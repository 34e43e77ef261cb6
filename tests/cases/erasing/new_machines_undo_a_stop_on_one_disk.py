"""A run that was stopped on its last disk can be read until the dead machines are replaced, and then not.

Members b and c lose their disks in a live run, and `stop --without b --without c` ends it on a. The operator
adds d and e, to get a second copy. Once the repair has copied the log, `cluster runs` calls the run
unfinished, and `export` fails with "fewer than two members of the input log still have it".

Right: after that stop "the run can then be read, gathered and resumed, and its cluster is free"
(commands.md). CONTROL=1 adds d and e before the stop.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, my, ok, poll, show, spawn
from rigs.shared_cluster import Cluster, model, runs, until


def read():
    return {table: my("export", "r", table, "--to", saved, t=60) for table in ("inputs", "spikes")}


def replace():
    cluster.write("ade")
    cluster.up("d", "e")
    ok(show("cluster", "up", "cluster.toml"))


cluster = Cluster("abc")
cluster.up()
model(mods=2, sensor=True, pins={0: "ab", 1: "ac"})
command = spawn("run", "m.toml", "--out", "r", "--ticks", 9000000, "--rover", *ON_CLUSTER, out="run.out")
saved = until("r", 1000)["saved_ticks"]
before = read()
need(all(export[0] == 0 for export in before.values()), "the first export")
kill(command)
cluster.down()
cluster.destroy("b", "c")
cluster.up("a")
if CONTROL:
    replace()
ok(show("stop", "r", "--without", "b", "--without", "c"))
need(runs()[0]["state"] == "over", "the run is over")
if not CONTROL:
    replace()
need(poll(lambda: runs()[0]["two_copies"], 90, 1), "two good copies")
time.sleep(3)
verdict(
    *[
        f"the run is {runs()[0]['state']}, and export {table} differs, with status {after[0]}: "
        f"{after[2][-400:]}"
        for table, after in read().items()
        if after[:2] != before[table][:2]
    ]
)
