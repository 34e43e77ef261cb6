"""A `run` whose network fails just after it has sent the setup deletes the run, though that has begun, saved
ticks and accepted samples.

The command's link to the nodes breaks once they have the setup, and before their answers arrive. The run
begins. A robot on another machine, with a copy of the folder, feeds it, and a reader gets 3,000 ticks. After
8 s the command gives up, and tries for 3 s to delete the run on the nodes. If the link is back by then, they
obey. Nobody typed `delete`. CUT sets the length of the cut in seconds, and with FORK=1 the command is `fork`.

Right: the command keeps the folder and the record, as it does after a shorter or a longer cut. It may stop
the run. The control has no cut.
"""

import glob
import json
import os
import time

from rigs.case import CONTROL, hit, need, say, verdict
from rigs.commands import my, poll, show, spawn, text, wait
from rigs.shared_cluster import Cluster, last, model, notes, runs, until
from rigs.views import Link, copy_folder, difference, must_read, read

CUT = float(os.environ.get("CUT", 9.5))
FORK = os.environ.get("FORK") == "1"
cluster = Cluster("abc")
cluster.up()
link = Link(cluster, "laptop.toml")
model(mods=2, sensor=True)
cut_at = {}


def cut_after_the_setup(node, size):
    if (
        not CONTROL
        and node not in cut_at
        and os.path.exists("r/run.json")
        and size >= os.path.getsize("r/setup")
    ):
        link.cut.add(node)
        cut_at[node] = time.time()


need(
    my("run", "m.toml", "--out", "parent", "--ticks", 300, "--rover", "--cluster", "laptop.toml")[0] == 0,
    "the first run",
)
link.on_delivery = cut_after_the_setup
what = ("fork", "parent", "--at", 200, "--pace", "on") if FORK else ("run", "m.toml")
command = spawn(*what, "--out", "r", "--ticks", 16000, "--cluster", "laptop.toml", out="run.log")
need(poll(lambda: os.path.exists("r/run.json"), 40, 0.02), "no folder: " + text("run.log"))
copy_folder("r", "robot", "laptop.toml", "cluster.toml")
rover = spawn("rover", "robot", out="rover.log")


def outage():
    """The connections are broken, and new ones get no answer until the link is back."""
    poll(lambda: len(cut_at) == 3, 20, 0.01)
    time.sleep(1)
    link.held |= link.cut
    link.cut.clear()
    time.sleep(CUT - 1)
    link.held.clear()


if not CONTROL:
    link.start(outage)
until("robot", 3000)
before = must_read("robot", 3000)
hit(CONTROL or len(cut_at) == 3, "the cut missed its moment")
code = wait(command, 60)
poll(lambda: all(r["state"] != "running" for r in runs()), 45)
time.sleep(5)
show("cluster", "runs", "cluster.toml")
say("the rover:", rover.poll(), notes("rover.log")[-300:])
lost = difference(before, read("robot", 3000))
run_id = json.loads(text("robot/run.json"))["id"]
verdict(
    lost
    and f"the command gave status {code}: {notes('run.log').split('myelin:')[-1][:200]}. Its folder "
    f"is {'there' if os.path.exists('r') else 'gone'}, "
    f"and {len(glob.glob(f'data/*/{run_id}/*'))} files of the run are left on the nodes. Of the "
    f"3,000 ticks that had been read: {lost}",
    held=f"the promise held; the command gave status {code}: {last('run.log')}",
)
