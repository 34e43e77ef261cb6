"""A plain `stop` throws saved ticks and accepted samples away if the user's copy of the cluster file is from
before machines were added.

A user starts a run with his own copy of the cluster file, which lists a, b and c. The operator adds d, e and
f by the book, with hers, and drains and undrains the old machines in turn, as for maintenance. The live run
moves to the new ones and finishes. No node fails, and none is taken out of any file. Later the user types
`myelin stop RUN`. It takes the added machines for given up, though the run's own roster has their addresses
and they are up, and founds the log anew from a former member's old copy. The repair then makes the true
holders set everything since aside. Bringing the user's file up to date brings nothing back.

Right: `stop` leaves an ended run alone, ends a live one at its last saved tick, or refuses. The control
brings the user's file up to date before the `stop`. With LIVE=1 the run is still going at the `stop`.
"""

import glob
import os
import shutil
import time
from pathlib import Path

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import my, poll, short, show, spawn, text, wait
from rigs.shared_cluster import Cluster, members, model, runs, until

DRAINS = os.environ.get("DRAINS", "abc")
LIVE = os.environ.get("LIVE") == "1"
cluster = Cluster("abc")
cluster.up()
shutil.copy("cluster.toml", "users.toml")
model(mods=2, sensor=True)
command = spawn(
    "run",
    "m.toml",
    "--out",
    "r",
    "--ticks",
    60000 if LIVE else 30000,
    "--rover",
    "--cluster",
    "users.toml",
    out="run.log",
)
until("r", 300)
cluster.write("abcdef")
cluster.up(*"def")
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
for n in DRAINS:
    need(show("cluster", "drain", "cluster.toml", n, t=40)[0] == 0, "the drain")
for n in DRAINS:
    need(show("cluster", "drain", "cluster.toml", n, "--undo")[0] == 0, "--undo")
time.sleep(5)
if not LIVE:
    need(poll(lambda: runs()[0]["two_copies"], 60), "the run does not finish")
    wait(command, 10)

# A colleague's view of the same run, through the present file.
os.mkdir("view")
for f in "setup", "setup.spare":
    shutil.copy("r/" + f, "view")
Path("view/run.json").write_text(text("r/run.json").replace("users.toml", "cluster.toml"))
state = until("view", 8000)
saved = state["saved_ticks"]
say("saved", saved, "members", members(state))


def read(folder):
    return {table: my("export", folder, table, "--to", saved, t=30) for table in ("inputs", "spikes")}


before = read("view")
need(all(r[0] == 0 for r in before.values()), short(before["inputs"]))
if CONTROL:
    shutil.copy("cluster.toml", "users.toml")
if not LIVE:
    show("resume", "r", t=30)  # for its advice
stopped = show("stop", "r", t=45)
poll(lambda: all(r["state"] != "running" for r in runs()), 45)
time.sleep(8)
shutil.copy("cluster.toml", "users.toml")
show("cluster", "runs", "cluster.toml")
after = read("r")
wrong = [table for table in before if after[table][:2] != before[table][:2]]
verdict(
    wrong
    and f"stop gave {short(stopped, 200)}; {saved} ticks had been read, and the cluster now has "
    f"{runs()[0]['saved_ticks']}; "
    f"export inputs gave {before['inputs'][1].count('accepted')} accepted samples, and with the "
    f"present file now "
    f"{after['inputs'][1].count('accepted')} (status {after['inputs'][0]}); "
    f"{len(glob.glob('data/*/*/record/*/*/*.given-up-*'))} chunks are renamed to *.given-up-*"
)
