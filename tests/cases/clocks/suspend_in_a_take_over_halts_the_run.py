"""A suspend of the whole machine halts a run whose leader has just died.

What happens: three nodes share one machine, and the run's command has ended. The input log's leader is
killed, and the machine sleeps before a follower has taken over. Both followers forget the clock, although no
clock has moved against another. The run is halted until somebody types `resume`, beside two sound nodes.
PACE=off: the same in a run to which the time of day means nothing.

What is right: the run outlives the loss of one node, and a suspend of all nodes together is only a pause.

CONTROL=1: the nodes are only paused, and their clocks go on.
"""

import os
import time

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model
from rigs.skew import Skew

pace = os.environ.get("PACE")
c = Cluster(3)
model(deadline=100, delay=200, sensor=not pace)
clock = Skew(c, "n0")
c.env["n1"] = c.env["n2"] = c.env["n0"]
command = c.begin("--stay", *(("--pace", pace) if pace else ()), ticks=2_000_000_000)
need(c.saved_past(1000), "the run saves")
command.kill()
need(c.saved_past(c.status()["saved_ticks"] + 1000), "the run goes on without its command")
leader = c.leader()
followers = [n for n in c.names if n not in leader]
c.pause(*followers)
began = time.monotonic()
c.down(*leader)
time.sleep(1.5)
if not CONTROL:
    clock.set(step=began - time.monotonic())
c.wake(*followers)
time.sleep(2)
saved = c.status()["saved_ticks"]
went_on = c.saved_past(saved + 1000, 30)
after = c.status()
verdict(
    not went_on and f"the run is {after['phase']}, and saved {saved} and then {after['saved_ticks']} ticks"
)
