"""A `stop` on a machine that reaches one member is refused, but takes that member out of the live run.

What happens: one of three nodes has died, and the run goes on with the other two. The operator's machine is
cut from the leader, and `myelin stop` there fails with status 1: it "takes all three members". But the
member that it reaches has left the run for the founding, and stays out. So nothing is saved any more and the
robot gets no command, though both nodes are up, also after the cut is healed.
HOW=links: no node dies, and the machine is cut from the leader and a follower. The run goes on, but the sound
third node stays out of it for about a minute, in which one failure would halt it.

What is right: "A `stop` that lacks a member now fails with status 1, or `RunError`, and changes nothing", and
"`stop` from such a machine ends the run, and no longer freezes it" (every-change.md). See 18.3.

CONTROL=1: the same faults, and no stop is typed. It needs root, for network namespaces.
"""

import os
import time

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model

by_links = os.environ.get("HOW") == "links"
c = Cluster(3, cuts=True)
model(deadline=100, delay=250)
c.begin("--stay")
need(c.saved_past(1000), "the run saves")
follower = [n for n in c.role("input_log") if n not in c.role("input_leader")][:1]
if not by_links:
    c.down(*follower)
    time.sleep(3)
leader = c.leader()
cut = c.cut(["bot"], leader + follower)
need(c.saved_past(c.status()["saved_ticks"] + 1000), "the run goes on")
status, _, said = (None, "", "") if CONTROL else c.my("stop", "R", h="bot", t=120)
c.heal(cut)
after = c.status()
if after["phase"] == "finished":
    verdict(held="held: the stop ended the run")
went_on = c.saved_past(after["saved_ticks"] + 1000, 150)
whole = not by_links or c.until(lambda status: not status["degraded"], 25)
out = c.status()["degraded"]
behind = after["tick"] - after["saved_ticks"]
text = (
    f"stop gave status {status} ({said[:150]!r}); saving was then {behind} ticks behind the clock, and "
    f"{'went on' if went_on else 'did not move in 150 s more'}; status says {[line[:90] for line in out]}"
)
verdict(text if not (went_on and whole) else "", held="held: " + text)
