"""On a machine that cannot reach the input log's leader, `status` calls a halted run `running`, for good.

What happens: all nodes and the command are killed, and the nodes restart. Elsewhere `status` says `halted`.
On a machine that reaches both other members, but not the leader, it says `running`, with status 0, however
long after. Neither of the members that it hears has a clock.

What is right: `halted` (every node stopped: use `resume`), or else `unknown` (reading.md). "Just after all
nodes restart, `status` says `halted`, not `running`" (every-change.md).

CONTROL=1 cuts that machine from a follower instead. It needs root, for network namespaces.
"""

import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.clocks import Cluster, model

c = Cluster(3, cuts=True)
model(deadline=100, delay=250)
command = c.begin("--stay")
need(c.saved_past(1000), "the run saves")
command.kill()
command.wait()
c.down(*c.names)
c.up()
need(c.until(lambda status: status["phase"] == "halted" and c.role("input_leader", status)), "it halts")
time.sleep(2)
leader = hit(c.role("input_leader"), "an election is under way")
c.cut(["bot"], [n for n in c.names if ([n] == leader) != CONTROL][:1])
seen = [c.status(h="bot") for _ in range(3)]
elsewhere = c.status()
hit(c.role("input_leader", elsewhere) == leader, "the leader has changed")
need(elsewhere["phase"] == "halted", "it stays halted")
phases = [status.get("phase") for status in seen]
text = f"status said {phases} on the machine that is cut off, and halted on another"
verdict(text if "running" in phases else "", held="held: " + text)
