"""A leader that wakes from a suspend keeps its old clock, sets the run's clock back, and hides late ticks.

What happens: the input log's leader is suspended for 3 s. Another member takes over with the right time, and
then dies. The third stays awake, with the right time. The first wakes. It still takes itself for the leader
when it notices the suspend, so it does not forget the clock. If it wins the election, the run goes on by its
clock: every later tick comes seconds late for good and is no overrun, and samples that left 200 ms past their
deadline are accepted. This is `woken_member_sets_the_runs_clock_back` for a former leader.

What is right: "Ticks that were overdue at a stop or an outage, or after a suspend, are overruns"
(every-change.md). The clock "can shift by up to half a round trip at a take-over" (promises.md).

CONTROL=1: the leader is only paused, and its clock goes on.
"""

import statistics
import time

from rigs.case import CONTROL, need, say, verdict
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
for _ in range(6):  # until the woken one has taken the lead
    sleeper = c.leader()[0]
    c.pause(sleeper)
    time.sleep(0.01)
    began = time.monotonic()
    time.sleep(1)
    successor = c.leader()[0]
    need(successor != sleeper, "a take-over")
    c.down(successor)
    time.sleep(1.5)
    if not CONTROL:
        clocks[sleeper].set(step=began - time.monotonic())
    c.wake(sleeper)
    time.sleep(4)
    say(sleeper, "slept,", successor, "died, and", c.leader(), "leads")
    if c.leader() == [sleeper]:
        break
    c.up(successor)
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
