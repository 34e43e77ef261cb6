"""A `stop` from a machine that cannot reach the input log's leader is refused, but takes the other nodes out
of the healthy run all the same.

What happens: one link is down, between the operator's machine and the leader. All nodes reach each other and
the robot. `myelin stop` fails with status 1 ("that takes all three members ... bring it back and try again").
From then on the run neither ends nor goes on: nothing is saved, the robot gets no actuator value and no
answer to a sample, and `status` says `running`. That lasts about a minute after the link is back. What is
right: "such a `stop` fails with status 1 and changes nothing" (commands.md), or it ends the run.

CONTROL=1: the same cut, and no stop.
"""

import itertools
import time

from rigs.case import CONTROL, hit, need, say, verdict
from rigs.clocks import Cluster, model

c = Cluster(4, cuts=True)
model(deadline=100, delay=250)
c.begin()
robot = c.robot(every=10, patience=1, do="values samples")
for _ in range(5):
    leader = c.leader(h="bot")
    cut = c.cut(["cli"], leader)
    time.sleep(1)
    if c.role("input_leader", c.status(h="bot")) == leader:
        break
    c.heal(cut)
else:
    hit(False, "the leader keeps changing")
status, _, said = (time.sleep(15), "", "") if CONTROL else c.my("stop", "R", t=90)
c.heal(cut)
healed = time.time()
say("stop:", status, said.strip()[:160])
time.sleep(1)
before = need(c.status(), "no status")
after = c.until(
    lambda st: st["phase"] == "finished" or (st["saved_ticks"] or 0) > (before["saved_ticks"] or 0), 100
)
frozen = time.time() - healed
time.sleep(1)
times = [v[2] for v in robot()["values"]] + [time.monotonic()]
gap = max((b - a for a, b in itertools.pairwise(times)), default=0)
verdict(
    f"stop ended with status {status}, and left the run `{before['phase']}` at saved tick "
    f"{before['saved_ticks']} for {'' if after else 'over '}{frozen:.0f} s "
    f"after the link was back; the robot, whose links were sound, got no value for {gap:.0f} s"
    if frozen > 20
    else "",
    held=f"held: stop gave {status}, and {frozen:.1f} s later the run was "
    f"{after and after['phase']} with {after and after['saved_ticks']} ticks saved",
)
