"""With two zones and --copies 1, a broken link between the two followers makes the run go on in one zone for
as long as it lasts, though the third member answers the leader, votes and can write.

The link is blamed on n2, the only node of zone b. From then on samples are accepted without it, and all
modules are saved in zone a alone. When that is lost, accepted samples and the record since the cut are gone.
To lose samples at will, n2's syncs take 2 s just before that, which zones.md says is waited for.

Right: "While both answer, no sample is accepted or acts, and no tick is saved, before the third member has
that on its disk", and "Saving goes on in one only while no node of another answers and can write" (zones.md).
The link should be blamed on the follower in zone a. CONTROL=1: no cut.
"""

import time

from rigs.case import CONTROL, need, say, verdict
from rigs.core import model
from rigs.two_zones import TwoZones

c = TwoZones("aab")
model(mods=2, homes=[["n0", "n2"], ["n1", "n2"]], deadline=60, delay=250)
c.begin("--copies", 1)
leader = c.leader_in(["n0", "n1"])
need(not c.verified(), "verify does not pass")
if not CONTROL:
    c.cut([{"n0": "n1", "n1": "n0"}[leader]], ["n2"])
    need(c.until(lambda st: "cannot reach" in str(st["degraded"]), 30), "the link was not blamed")
saved = need(c.saved_past(c.status()["tick"] + 3000), "saving does not go on")["saved_ticks"]
say(c.my("status", "R")[1])
need(c.role(c.status(), "input_leader") != ["n2"], "n2 has taken the lead")
c.slow_syncs("n2", 2)
time.sleep(1.5)
gone = c.lose_zone_a()
status, _, errors = c.my("export", "R", "spikes", "--to", saved)
verdict(gone, status and f"the {saved} saved ticks cannot be read: {errors}")
