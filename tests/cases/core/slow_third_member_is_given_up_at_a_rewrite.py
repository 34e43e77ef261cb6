"""With two zones, a third member whose syncs take 3.7 s is given up, with no other fault. Samples are then
accepted that only one zone has, and its loss takes them back.

The leader waits 6 s for that member's next vote. Whenever the log is compacted its file is replaced, which
takes two syncs. A change of leader also takes two (PAUSE=1).

Right: zones.md says that samples wait "as long as it takes, if no sync takes over 4 s". CONTROL=1: 1.5 s.
"""

import os
import time

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import text
from rigs.core import model
from rigs.two_zones import TwoZones

SYNC = 1.5 if CONTROL else float(os.environ.get("SYNC", 3.7))
c = TwoZones("aab")
model(mods=1, deadline=60, delay=250)
c.begin()
leader = c.leader_in(["n0", "n1"])
need(not c.verified(), "verify does not pass")
c.slow_syncs("n2", SYNC)
time.sleep(2)
if os.environ.get("PAUSE"):
    c.tell(leader, 19)
    time.sleep(0.15)
    c.tell(leader, 18)
end = time.time() + 150
# No sync of n2 can have covered a sample that is so young.
while time.time() < end and not c.accepted(since=time.time() - 1):
    time.sleep(0.05)
say("the zone is lost")
need("stops voting" not in text("n2.log"), "the disk counted as hung")
verdict(c.lose_zone_a())
