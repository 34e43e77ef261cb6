"""`delete` does not refuse a run that is in progress, if that run's own nodes are silent for a few seconds
while two others answer.

A run on three of five nodes has lost its command, and goes on. Its nodes pause for a few seconds, as when
their switch restarts. Meanwhile `delete --yes` is given, as by a script that clears finished runs away and
relies on the refusal. It exits 0. The nodes come back, and the run goes on saving ticks and telling its robot
`accepted`. At its end, all of it is erased. With HALTED=1 the three lose their power instead.

Right: `delete` refuses a run that is in progress or halted, so it must refuse while it cannot tell. The
control leaves the pause out.
"""

import glob
import json
import os
import signal
import threading
import time
from pathlib import Path

import myelin
import numpy as np
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, my, poll, short, show, spawn
from rigs.shared_cluster import Cluster, members, model, until

HALTED = os.environ.get("HALTED") == "1"
cluster = Cluster("abcde")
cluster.up()
model(mods=2, sensor=True)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 25000, "--nodes", 3, *ON_CLUSTER, out="run.log")
own = members(until("r", 300))
kill(command)
run = json.loads(Path("r/run.json").read_text())["id"]
accepted = []


def robot():
    try:
        with myelin.connect("r") as brain:
            for k in brain.ticks():
                if (
                    k % 100 == 0
                    and "accepted" in str(brain.send("range", k + 30, np.ones(32, "f4")).result()).lower()
                ):
                    accepted.append(time.time())
    except (myelin.RunError, myelin.InputError):
        pass


feeder = threading.Thread(target=robot, daemon=True)
if not HALTED:
    feeder.start()
    need(poll(lambda: len(accepted) > 10, 15), "no sample is accepted")
if not CONTROL:
    cluster.down(*own) if HALTED else [cluster.p[n].send_signal(signal.SIGSTOP) for n in own]
deleted = show("delete", "r", "--yes")
deleted_at = time.time()
if not CONTROL:
    cluster.up(*own) if HALTED else [cluster.p[n].send_signal(signal.SIGCONT) for n in own]
if deleted[0] != 0:
    my("stop", "r")
erased = poll(lambda: not glob.glob(f"data/*/{run}/setup"), 40 if deleted[0] == 0 else 5)
if not HALTED:
    feeder.join(15)
later = sum(t > deleted_at for t in accepted)
verdict(
    (deleted[0] == 0 or erased)
    and f"delete of a {'halted' if HALTED else 'live'} run gave {short(deleted, 200)}; "
    f"{later} samples were accepted afterwards; the run is {'on no disk' if erased else 'still stored'}"
)
