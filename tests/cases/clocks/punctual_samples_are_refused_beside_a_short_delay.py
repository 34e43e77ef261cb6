"""A robot that cannot reach the leader has most of its punctual samples refused, if the sensor's delay is
under 5 ms more than its deadline.

What happens: `deadline = 5`, `delay = 9`. The robot sends each sample 3 ms before its tick, and all are
accepted. Then its link to the leader fails. Both other members still get every sample 8 ms before its
deadline, but about 80% are now `late`, for as long as the link is down. What is right: a sample counts if any
one member had it in time. Or the lead goes to a member that the robot reaches, as it does in lock-step.

CONTROL=1: `delay = 20`.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model

c = Cluster(3, cuts=True)
model(deadline=5, delay=20 if CONTROL else 9)
c.begin()
robot = c.robot(do="samples", ahead=3)
windows = []
for _ in range(4):
    sound = c.status()["tick"] + 1000
    time.sleep(2.5)
    st = c.status()
    cut = c.cut(["bot"], c.role("input_leader", st))
    time.sleep(0.3)
    began = c.status()["tick"]
    time.sleep(2)
    windows.append((sound, st["tick"], began, c.status()["tick"]))
    c.heal(cut)
sent = [s for s in robot()["samples"] if s[1] is not None and s[1] < 0]


def late(a, b):
    some = [s[2] == "late" for s in sent if a <= s[0] < b]
    need(len(some) > 100, "the robot is starved")
    return round(100 * sum(some) / len(some))


shares = [(late(*w[:2]), late(*w[2:])) for w in windows]
text = (
    f"of the samples sent over 5 ms before their deadline, the percent refused (before, during) "
    f"each cut: {shares}"
)
verdict(text if any(during - before > 50 for before, during in shares) else "", held="held: " + text)
