"""A `run` that was cut off at its start erases the run, though that has accepted an intervention.

The command's link breaks once the nodes have the setup. The lock-step run begins. A script with a copy of the
folder plans a lesion for tick 100 before its first sample, and it is accepted. No tick is sealed by that.
Then the nodes are restarted (with STOP=1 the run is stopped instead). When the link is back, the command
deletes the run on the nodes, and its folder.

Right: the run stays on the nodes, and the command keeps its folder. CONTROL=1 leaves the nodes alone.
"""

import os
from pathlib import Path

import myelin
from rigs.case import need, verdict
from rigs.commands import my, short, text
from rigs.shared_cluster import model
from rigs.views import CutOffStart

plain = text(model(mods=8, sensor=True))
Path("m.toml").write_text(
    plain.replace('name = "m0"\n', 'name = "m0"\ninterventions = { deadline = 5, delay = 20 }\n')
)
start = CutOffStart()
run = myelin.connect("robot")
run.wait_until_running(60)
need(run.silence("m0.p", 100, 200).result(60) == "accepted", "the receipt")
start.halt()
start.come_back()
after = my("export", "robot", "inputs", t=60)
verdict(
    after[0] != 0 and f"the run cannot be read: {short(after)}",
    not os.path.exists("r") and "the folder is erased",
)
