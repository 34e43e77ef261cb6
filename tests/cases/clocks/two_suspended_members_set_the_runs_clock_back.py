"""If two members of the input log are suspended together, the run's clock goes back by that time.

The leader and a follower sleep for 3 s. The third stays awake, with the right time, and cannot be elected
alone. The leader wakes, finds that it still leads, and goes on by its own clock. Every later tick comes 3 s
after it was due, and is no overrun.

Right: "A late tick is still computed, and is listed by `export overruns`" (promises.md).
CONTROL=1: the two are only paused, and their clocks go on.
"""

import statistics
import time

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model
from rigs.skew import Skew

c = Cluster(3)
model(deadline=100, delay=200)
clocks = {n: Skew(c, n) for n in c.names}
c.begin("--stay")
c.saved_past(1000)
robot = c.robot(do="values")
time.sleep(2)
first = time.monotonic()
leader = c.leader()[0]
sleepers = [leader, next(n for n in c.names if n != leader)]
for n in sleepers:
    c.pause(n)
began = time.monotonic()
time.sleep(3)
for n in sleepers:
    clocks[n].set(step=0 if CONTROL else began - time.monotonic())
for n in sleepers:
    c.wake(n)
time.sleep(6)
got = robot()
need(c.my("stop", "R")[0] == 0, "the run stops")
listed = {int(row["tick"]) for row in c.table("overruns")}
origin = statistics.median(1000 * at - tick for tick, _, at in got["values"] if at < first)
hidden = sum(1000 * at - tick - origin > 1500 and tick not in listed for tick, _, at in got["values"])
verdict(hidden > 500 and f"{hidden} ticks came over 1.5 s late and are no overruns; {len(listed)} are")
