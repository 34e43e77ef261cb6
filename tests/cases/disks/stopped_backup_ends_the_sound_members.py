"""One node is restored from a backup that was started and stopped. It leads, and the two sound nodes exit.

All data folders are copied while the run is at about tick 900, and it goes on under the same clock. The copy
is tried: its nodes are started, and `stop` ends it there. Later node a loses its disk, and is restored from
that copy.

Right: a node "catches up before it votes or counts as a copy, whether its disk is current, old, empty or
damaged", or readers name the conflict. The control restores the same backup untried.
Cause: have_parted tells copies apart only by the clocks that they began, and a stop begins none. The copy's
election has given a's short log a higher ballot, so it wins.
"""

import os
import shutil
import signal
import time

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, show, spawn, tell, text, thread_states, wait
from rigs.shared_cluster import Cluster, model, until

cluster = Cluster("abc")


def record():
    return [my("export", "r", table, "--to", 3000)[:2] for table in ("inputs", "spikes")]


cluster.up()
model(mods=2, sensor=True)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 3000, "--rover", *ON_CLUSTER, out="run.out")
until("r", 600)
pids = [node.pid for node in cluster.p.values()]
tell(pids, signal.SIGSTOP)
poll(lambda: all(thread_states(pid) == {"T"} for pid in pids), 10, 0.01)
for folder in ("data", "r"):
    shutil.copytree(folder, "backup/" + folder)
tell(pids, signal.SIGCONT)
wait(command, 60)
ok(show("verify", "r"))
before = record()
cluster.down(how=signal.SIGTERM)

for folder in ("data", "r"):
    os.rename(folder, "real-" + folder)
    os.rename("backup/" + folder, folder)
if not CONTROL:
    cluster.up()
    time.sleep(2)
    ok(show("stop", "r"))
    cluster.down(how=signal.SIGTERM)
for folder in ("data", "r"):
    os.rename(folder, "tried-" + folder)
    os.rename("real-" + folder, folder)

shutil.rmtree("data/a")
os.rename("tried-data/a", "data/a")
for name in "abc":
    cluster.p[name] = spawn("node", *ON_CLUSTER, "--name", name, "--data", "data/" + name, out=name + ".log")
time.sleep(5)
exited = {name: text(name + ".log").splitlines()[-1] for name in "bc" if cluster.p[name].poll() is not None}
show("status", "r")
cluster.destroy("a")
cluster.down(how=signal.SIGTERM)
for name in "abc":
    cluster.p[name] = spawn("node", *ON_CLUSTER, "--name", name, "--data", "data/" + name, out=name + ".log")
whole = poll(lambda: my("verify", "r")[0] == 0, 30) and record() == before
show("verify", "r")
verdict(
    exited and f"sound nodes have exited: {exited}", not whole and "with a emptied, the run is not as it was"
)
