"""A `run` that was cut off at its start erases the run, though that has begun and has accepted samples.

The command's link breaks once the nodes have the setup. The lock-step run begins. A robot with a copy of the
folder sends 20 samples to one of two sensors, and all are accepted. No tick is saved yet, since the other
sensor has none. Then the nodes are restarted (with STOP=1 the run is stopped instead). When the link is back,
the command deletes the run on the nodes, and its folder. Nobody typed `delete`.

Right: accepted samples stay, and the command keeps its folder. CONTROL=1 leaves the nodes alone.
"""

import os

import myelin
from rigs.case import need, verdict
from rigs.commands import my, short
from rigs.shared_cluster import model
from rigs.views import CutOffStart

with open(model(mods=8, sensor=True), "a") as file:
    file.write('[[sensor]]\nname = "aux"\nto = "m0.p"\nchannels = 2\ngain = 0.1\ndeadline = 5\ndelay = 20\n')
start = CutOffStart()
run = myelin.connect("robot")
run.wait_until_running(60)
receipts = [run.send("range", tick, [0.5] * 32) for tick in range(20)]
need(all(receipt.result(60) == "accepted" for receipt in receipts), "the receipts")
start.halt()
start.come_back()
after = my("export", "robot", "inputs", "--to", 20, t=60)
kept = after[1].count("accepted")
verdict(
    kept != 20 and f"{kept} of 20 accepted samples are left; {short(after)}",
    not os.path.exists("r") and "the folder is erased",
)
