"""A node whose machine was suspended records its first late ticks as punctual, so they are no overruns.

What happens: with `--copies 1`, the computing node is suspended for 0.5 s. Its monotonic clock stands still
meanwhile, as Linux's does in a suspend. The robot gets the next ticks 0.5 s late. `export overruns` lacks the
first 10 to 38 of them, which are the latest. What is right: "A late tick is still computed, and is listed by
`export overruns`" (promises.md).

CONTROL=1: the node is only paused, and its clock goes on.
"""

import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.clocks import Cluster, model
from rigs.skew import Skew

c = Cluster(6)
model(deadline=100, delay=200)
clocks = {n: Skew(c, n) for n in c.names}
c.begin("--copies", 1, "--stay")
robot = c.robot(do="values")
woken = []
for _ in range(8):
    time.sleep(3)
    node = c.computer()
    name = node["name"]
    if "input_leader" in node["roles"]:
        c.pause(name)
        time.sleep(0.5)
        c.wake(name)
        continue  # another takes the lead
    c.pause(name)
    time.sleep(0.01)
    began = time.monotonic()
    time.sleep(0.5)
    if not CONTROL:
        clocks[name].set(step=began - time.monotonic())
    woken.append(time.monotonic())
    c.wake(name)
time.sleep(2)
values = robot()["values"]
need(c.my("stop", "R")[0] == 0, "stop")
hit(woken, "the leader computes")
listed = {int(row["tick"]) for row in c.table("overruns")}
# Up to 8 may have been finished before the stop, and not sent.
hidden = [
    sum(tick not in listed for tick, late, at in values if when < at < when + 1 and (late or 0) > 350)
    for when in woken
]
text = f"ticks that came over 350 ms late and are no overruns, after each stop: {hidden}"
verdict(text if sum(n > 12 for n in hidden) >= 2 else "", held="held: " + text)
