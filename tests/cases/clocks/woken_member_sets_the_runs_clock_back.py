"""A member that wakes from a suspend and takes the lead sets the run's clock back, and hides the late ticks.

What happens: one follower of the input log is suspended for 2 s, and meanwhile the leader dies. The third
member stays awake, with the right time. If the woken one wins the election, the run goes on by its clock.
Every later tick comes about a second after it was due, for good. The ticks that were overdue in the outage
are no overruns but for a few, and samples that left 200 ms past their deadline are accepted.

What is right: "Ticks that were overdue at a stop or an outage, or after a suspend, are overruns"
(every-change.md). The clock "can shift by up to half a round trip at a take-over" (promises.md).

CONTROL=1: the follower is only paused, and its clock goes on.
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
robot = c.robot(do="values samples", ahead=-300, every=20)
time.sleep(2)
first = time.monotonic()
for attempt in range(6):  # until the woken one has taken the lead
    leader = need(c.role("input_leader"), "there is a leader")[0]
    follower = [n for n in c.names if n != leader][attempt // 2 % 2]
    c.pause(follower)
    time.sleep(0.01)
    began = time.monotonic()
    time.sleep(0.5)
    c.down(leader)
    time.sleep(1.5)
    if not CONTROL:
        clocks[follower].set(step=began - time.monotonic())
    c.wake(follower)
    time.sleep(4)
    if c.role("input_leader") == [follower]:
        break
    c.up(leader)
    time.sleep(5)
got = robot()
need(c.my("stop", "R")[0] == 0, "the run stops")
listed = {int(row["tick"]) for row in c.table("overruns")}
origin = statistics.median(1000 * at - tick for tick, _, at in got["values"] if at < first)
late = {tick: 1000 * at - tick - origin for tick, _, at in got["values"]}
shift = min(list(late.values())[-1000:])
hidden = sum(ms > 500 and tick not in listed for tick, ms in late.items())
accepted = sum(answer == "accepted" and (left or 0) > 250 for _, left, answer in got["samples"])
text = (
    f"the run ends {shift:.0f} ms behind its first clock; {hidden} ticks came over 500 ms late and are no "
    f"overruns, and {len(listed)} are; {accepted} samples that left 200 ms too late were accepted"
)
verdict(text if shift > 500 and hidden > 500 else "", held="held: " + text)
