"""With two zones and a spare in the larger one, one broken link between the leader and the third member puts
the whole run into one zone for as long as it lasts.

Three nodes in zone a, and one in zone b. After 750 ms the leader gives the third member's seat to the spare
of its own zone. No member is alone in its zone any more, so the other member never asks for the lead, which
it would do after 2 s. Zone a's loss, 20 s later, takes all samples and ticks since the cut.

Right: "is cut off from the leader alone: 375 ms. The run then goes on in one zone for about 3 s, until the
other member leads" (zones.md). CONTROL=1: the same cut without the spare.
"""

import os
import time

from rigs.case import CONTROL, need, say, verdict
from rigs.core import model
from rigs.two_zones import TwoZones

c = TwoZones("aab" if CONTROL else os.environ.get("ZONES", "aaab"))
model(mods=2, deadline=60, delay=250)
c.begin()
leader = c.leader_in([node for node in c.names if c.zone[node] == "a"])
need(not c.verified(), "verify does not pass")
c.cut([leader], [node for node in c.names if c.zone[node] == "b"])
time.sleep(20)
saved = c.status()["saved_ticks"]
say("the leader was", leader, c.my("status", "R")[1], c.my("verify", "R"))
gone = c.lose_zone_a()
left = c.status()["saved_ticks"]
verdict(gone, left < saved and f"{saved} ticks were saved, and {left} are left")
