"""On a machine that has a run's folder and the key but no cluster file, `stop` throws an ended, verified
run's later ticks and samples away.

A run starts on a, b and c, and its folder and the key are copied to a robot's machine. Three machines are
added, and the old ones are drained and undrained, as for maintenance. The run is stopped, another uses the
cluster, and `verify` passes. There is no fault, and only one cluster file, which lists every node.
clusters.md says that such a folder goes by its first addresses, and that `stop` brings a copy up to date.
That `stop` takes the added machines for given up, and founds the log anew from a former member's old copy.
The repair then makes the true holders set everything since aside. With HOW=id the run is still live, and the
command is `stop ID --cluster FILE` with a file from before the addition.

Right: `stop` leaves an ended run alone, or refuses. The control puts the present cluster file beside the key.
"""

import json
import os
import shutil
import time

from rigs.case import CONTROL, FOLDER, need, say, verdict
from rigs.commands import ON_CLUSTER, my, poll, short, show, spawn, text, wait
from rigs.shared_cluster import Cluster, members, model, runs, until
from rigs.views import copy_folder, difference, given_up, must_read, read

HOW = os.environ.get("HOW", "folder")
cluster = Cluster("abc")
cluster.up()
shutil.copy("cluster.toml", "older.txt")
model(mods=2, sensor=True)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 90000, "--rover", *ON_CLUSTER, out="run.log")
until("r", 300)
# The robot's machine has a copy of the folder and the key, and no cluster file.
os.mkdir("robot")
shutil.copy("key", "robot/key")
copy_folder("r", "robot/r", FOLDER + "/", FOLDER + "/robot/")
cluster.write("abcdef")
cluster.up(*"def")
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
for n in "abc":
    need(show("cluster", "drain", "cluster.toml", n, t=40)[0] == 0, "the drain")
for n in "abc":
    need(show("cluster", "drain", "cluster.toml", n, "--undo")[0] == 0, "--undo")
time.sleep(3)
state = until("r", 12000)
saved = state["saved_ticks"]
say("saved", saved, "members", members(state))
before = must_read("r", saved)
if HOW == "folder":
    need(show("stop", "r")[0] == 0, "the first stop")
    wait(command, 20)
    need(my("run", "m.toml", "--out", "next", "--ticks", 200, *ON_CLUSTER)[0] == 0, "the next run")
    need(poll(lambda: my("verify", "r")[0] == 0, 40, 1), "verify")
if CONTROL:
    shutil.copy("cluster.toml", "robot/cluster.toml")
    shutil.copy("cluster.toml", "older.txt")
stopped = show(
    "stop",
    *(("robot/r",) if HOW == "folder" else (json.loads(text("r/run.json"))["id"], "--cluster", "older.txt")),
    t=45,
)
poll(lambda: all(r["state"] != "running" for r in runs()), 20)
time.sleep(8)
show("cluster", "runs", "cluster.toml")
lost = difference(before, read("r", saved))
verdict(
    lost
    and f"stop gave {short(stopped, 200)}; {saved} ticks had been read; now {lost}; {given_up()} "
    f"chunks are renamed to *.given-up-*"
)
