"""A node is restored from a backup that was started and stopped. If the real run has logged over 16 notes
since, the node is taken for sound, mixes the two logs, votes, and exits with "malformed data". No reader
names a conflict.

Right (every-change.md): "A node from a backup that was started or stopped neither ends the other members nor
mixes its log with theirs. Readers name the two histories." In the control, node c restarts only twice.

Cause: history_of() gives only the last 16 notes, and has_a_note_of_its_own() ignores what lies before the
other's notes_from. A stop begins no clock, so nothing else tells the two apart, and the leader appends to the
backup's log.
"""

import os
import shutil
import signal
import time

from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, ok, poll, show, spawn, tell, text, thread_states, wait
from rigs.shared_cluster import Cluster, model, until

RESTARTS = 2 if CONTROL else 10
cluster = Cluster("abc")
cluster.up()
ticks = 4000 + RESTARTS * 2700
command = spawn("run", model(mods=2), "--out", "r", "--ticks", ticks, *ON_CLUSTER, out="run.out")
until("r", 600)
pids = [node.pid for node in cluster.p.values()]
tell(pids, signal.SIGSTOP)
poll(lambda: all(thread_states(pid) == {"T"} for pid in pids), 10, 0.01)
for folder in ("data", "r"):
    shutil.copytree(folder, "backup/" + folder)
tell(pids, signal.SIGCONT)
until("r", 2000)
for _ in range(RESTARTS):
    cluster.down("c")
    time.sleep(1)
    cluster.up("c")
    time.sleep(1.5)
wait(command, 60)
ok(show("verify", "r"))
cluster.down(how=signal.SIGTERM)

for folder in ("data", "r"):
    os.rename(folder, "real-" + folder)
    os.rename("backup/" + folder, folder)
cluster.up()
time.sleep(2)
ok(show("stop", "r"))
cluster.down(how=signal.SIGTERM)
for folder in ("data", "r"):
    os.rename(folder, "tried-" + folder)
    os.rename("real-" + folder, folder)
shutil.rmtree("data/a")
os.rename("tried-data/a", "data/a")

exits = []
for names in ("abc", "a"):
    for name in names:
        if cluster.p[name].poll() is not None:
            cluster.p[name] = spawn(
                "node", *ON_CLUSTER, "--name", name, "--data", "data/" + name, out=name + ".log"
            )
    time.sleep(4)
    exits += [
        (n, p.poll(), text(n + ".log").splitlines()[-1]) for n, p in cluster.p.items() if p.poll() is not None
    ]
say(exits)
show("status", "r")
show("verify", "r", t=15)
verdict(exits and f"nodes have exited: {exits}")
