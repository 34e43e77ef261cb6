"""With two zones, a third member that was found too slow just before its link to the leader broke is never
reached again: the run stays in one zone for as long as the link is broken, long after the slowness has ended.

The log's note says "slow", and next_notes writes no other while the leader does not hear that node.
LogSpread::should_lead never asks for the lead on behalf of a slow one. Zone a's loss, 25 s later, takes all
samples and ticks since the cut. If the lead changes by chance, the link is blamed on the slow node instead:
the modules then stay in zone a, and the record since the cut goes with that.

Right: "is cut off from the leader alone: 375 ms. The run then goes on in one zone for about 3 s, until the
other member leads" (zones.md). CONTROL=1: the same cut, and the member was never slow.
"""

import time

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import text
from rigs.core import model
from rigs.two_zones import TwoZones

c = TwoZones("aab")
model(mods=2, deadline=60, delay=250)
c.begin()
c.leader_in(["n0", "n1"])
need(not c.verified(), "verify does not pass")
end = time.time() + 40
while not CONTROL and "n2 failed: too slow" not in text("cmd.log"):
    need(time.time() < end, "n2 is not found slow")
    c.tell("n2", 19)
    # Seals wait for n2. After a pause of 190 ms its twins would be as late, and it would not be to blame.
    time.sleep(0.12)
    c.tell("n2", 18)
    time.sleep(0.008)
leader = c.leader_in(["n0", "n1"])
c.cut([leader], ["n2"])
time.sleep(25)
saved = c.status()["saved_ticks"]
say("the leader was", leader, c.my("status", "R")[1], c.my("verify", "R"))
gone = c.lose_zone_a()
left = c.status()["saved_ticks"]
status, _, errors = c.my("export", "R", "spikes", "--to", left)
verdict(gone, left < saved and f"{saved} ticks were saved, and {left} are left", status and errors)
