"""Members that wake from a suspend vouch for samples that were long past their deadline, and those act.

What happens: both followers of the input log are suspended for 2 s (their monotonic clocks stand still, as
Linux's do). The leader stays awake, with the right time. A robot sends each sample 300 ms after its tick, and
the deadline is 100 ms. All that it sends during the suspend are told `accepted`, and are logged so.

What is right: "A sample that misses its deadline does not act: its sender is told `late`", judged "on the
leader's clock" (promises.md). "A witness goes by the latest that this clock can possibly show"
(samples.md).

CONTROL=1: the followers are only paused, and their clocks go on.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model, ranges
from rigs.skew import Skew

c = Cluster(3)
model(deadline=100, delay=200)
clocks = {n: Skew(c, n) for n in c.names}
c.begin("--stay")
c.saved_past(1000)
robot = c.robot(do="samples", ahead=-300, every=20)
for _ in range(3):
    time.sleep(2)
    leader = c.role("input_leader")
    followers = [n for n in c.names if n not in leader][:2]
    c.pause(*followers)
    time.sleep(0.01)
    began = time.monotonic()
    time.sleep(2)
    for name in () if CONTROL else followers:
        clocks[name].set(step=began - time.monotonic())
    c.wake(*followers)
time.sleep(2)
samples = robot()["samples"]
need(c.my("stop", "R")[0] == 0, "the run stops")
logged = {int(row["tick"]) for row in c.table("inputs") if row["status"] == "accepted"}
wrong = [tick for tick, left, answer in samples if answer == "accepted" and (left or 0) > 250]
text = (
    f"of {len(samples)} samples that left 200 ms past their deadline, {len(wrong)} were told accepted, "
    f"and {len(logged)} are logged so: {ranges(wrong)}"
)
verdict(text if len(wrong) > 10 else "", held="held: " + text)
