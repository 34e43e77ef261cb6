"""One node of a cluster is restored from a backup that was tried out, and its log replaces the other two.

The run ends at tick 3,000. A copy of all data folders from tick 1,000 has been resumed, and is longer. Node a
is restored from that copy, and all nodes start. They elect a leader by themselves, before any command looks.

Right: both histories are kept, and readers name the conflict. With a emptied, the record is as before.
The control starts a empty.
"""

import os
import shutil
import signal
import time

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, show
from rigs.shared_cluster import Cluster, model, status

cluster = Cluster("abc")


def record():
    return [my("export", "r", table, "--to", 3000)[:2] for table in ("inputs", "spikes")]


def resume(*ends):
    for end in ends:
        cluster.up()
        ok(my("resume", "r", "--ticks", end))
        cluster.down(how=signal.SIGTERM)


cluster.up()
model(mods=2, sensor=True)
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--rover", *ON_CLUSTER))
cluster.down(how=signal.SIGTERM)
for folder in ("data", "r"):
    shutil.copytree(folder, "original/" + folder)
resume(3000, 5000)
for folder in ("data", "r"):
    os.rename(folder, "tried-" + folder)
    os.rename("original/" + folder, folder)
resume(3000)
cluster.up()
before = record()
cluster.destroy("a")
cluster.down(how=signal.SIGTERM)
if not CONTROL:
    os.rename("tried-data/a", "data/a")
cluster.up()
time.sleep(3)
show("status", "r")
wrong = [now[0] == 0 and now != then for now, then in zip(record(), before, strict=True)]
cluster.destroy("a")
cluster.down(how=signal.SIGTERM)
cluster.up()
whole = (
    poll(lambda: my("verify", "r")[0] == 0, 30) and status("r")["saved_ticks"] == 3000 and record() == before
)
show("verify", "r")
verdict(any(wrong) and "readers got the other history", not whole and "the run does not come back as it was")
