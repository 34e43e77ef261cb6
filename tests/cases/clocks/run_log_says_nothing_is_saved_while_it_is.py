"""A `run` command that cannot reach the leader writes into run.log that nothing is saved, and advises giving
that node up, while the run is sound.

What happens: one link is down, between the command's machine and the leader. The run saves on, and the
command's own progress lines show that. Yet it logs "nothing is saved until the input log hears from NAME",
with the line for `resume --without NAME`. `status` from that machine says "the input log has no leader",
though both members that it asks name their leader. What is right: run.log and `status` tell what is so: here,
that this machine cannot reach that node.

CONTROL=1: the link to a follower is down instead.
"""

import os
import time
from pathlib import Path

from rigs.case import CONTROL, hit, need, verdict
from rigs.clocks import Cluster, model

c = Cluster(3, cuts=True)
model(sensor=False)
c.begin()
time.sleep(2)
leader = c.leader()
c.cut(["cli"], [n for n in c.names if n not in leader][:1] if CONTROL else leader)
views = []
for _ in range(16):
    time.sleep(0.5)
    views.append(c.status(h="bot"))
here = c.status()
log = Path("R/run.log").read_text() if os.path.exists("R/run.log") else ""
views.append(c.status(h="bot"))
marks = [v["saved_ticks"] for v in views if v.get("saved_ticks")]
need(marks and marks[0] < marks[-1], "the run saves")
hit(
    all(
        c.role("input_leader", v) == leader and not v["degraded"] and v["tick"] - v["saved_ticks"] < 1000
        for v in views
    ),
    "the run was disturbed",
)
wrong = [f"run.log: {line[21:76]}" for line in log.splitlines() if "nothing is saved" in line] + [
    f"status: {line}" for line in here["degraded"] if "has no leader" in line
]
saving = (
    f"{leader[0]} led throughout, and the saved mark went from {views[0]['saved_ticks']} to "
    f"{views[-1]['saved_ticks']}"
)
verdict(f"{saving}, but {wrong}" if wrong else "", held="held: " + saving)
