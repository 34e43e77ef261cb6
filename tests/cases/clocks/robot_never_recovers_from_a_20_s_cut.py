"""After a robot with a one-channel sensor has been cut off for 20 s, its late samples never get markers, and
many of its new ones are late for good.

What happens: the robot calls `send` in each tick. Its link is down for 20 s, and the cluster is sound
throughout. Once the link is back, about 18,000 samples are never answered and never get a marker. The members
hang up on the robot again and again, with no word in any log. Its client takes most of a core for redialling
and resending, and half or more of all new samples are not accepted from then on. What is right: "a marker for
every late one" (promises.md); a client that reconnects goes on by itself.

CONTROL=1: the sensor has two channels, so a message has 10,923 samples.
"""

import collections
import time

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model, ranges

channels = 2 if CONTROL else 1
c = Cluster(3, cuts=True)
model(channels=channels)
c.begin()
robot = c.robot(do="samples", channels=channels, patience=2)
time.sleep(5)
began = c.status()["tick"]
cut = c.cut(["bot"], c.names)
time.sleep(20)
c.heal(cut)
healed = c.status()["tick"]
end = time.time() + 45
time.sleep(12)
while (
    time.time() < end
    and c.report()["inputs_late"] < 10**6
    and len(c.table("inputs", "--from", began, "--to", healed)) < healed - began
):
    time.sleep(3)
sent = robot()["samples"]
need(c.my("stop", "R")[0] == 0, "stop")
logged = {int(row["tick"]) for row in c.table("inputs")}
lacking = [s for s in sent if s[0] < healed and s[0] not in logged]


def refused(samples):
    return f"{100 * sum(s[2] != 'accepted' for s in samples) / max(len(samples), 1):.0f}%"


text = (
    f"not accepted: {refused([s for s in sent if s[0] < began])} of the samples before the cut, "
    f"and {refused([s for s in sent if s[0] > healed + 5000])} of those from 5 s after it"
)
verdict(
    f"{(sent[-1][0] - healed) / 1000:.0f} s after the link was back, {len(lacking)} samples (ticks "
    f"{ranges(s[0] for s in lacking)}) have no entry in the input log; "
    f"their receipts give {dict(collections.Counter(s[2].split(':')[0] for s in lacking))}; {text}"
    if lacking
    else "",
    held=f"held: every sample has an entry; {text}",
)
