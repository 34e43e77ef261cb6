"""With two zones, a third member's disk that stalls for 3.8 s and later hangs does not lose its seat in
time. The run goes on in one zone after 6 s, though a sound node of its zone is idle.

A disk counts as hung after twice its slowest call of the last minute, up to 20 s, and the leader waits 6 s.
The journal names this as what 9238b554 leaves open.

Right: zones.md says that beside a disk that hangs, samples wait "5 s, and then until another node of its zone
has taken its seat". CONTROL=1: the disk hangs without the earlier stall.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.core import model
from rigs.two_zones import TwoZones

c = TwoZones("aabb")
model(mods=1, deadline=60, delay=250)
c.begin()
need(not c.verified(), "verify does not pass")
members = c.role(c.status(), "input_log")
(third,) = (one for one in members if sum(c.zone[other] == c.zone[one] for other in members) == 1)
c.zone = {node: "b" if zone == c.zone[third] else "a" for node, zone in c.zone.items()}
if not CONTROL:
    c.slow_syncs(third, 3.8)
    time.sleep(6)
    c.tracer.kill()
    time.sleep(2)
need(not c.verified() and third in c.role(c.status(), "input_log"), "the seat has moved already")
c.slow_syncs(third, 60)
time.sleep(3)
began = time.time()
need(c.until(lambda _: c.accepted(since=began), 40), "nothing is accepted any more")
time.sleep(0.5)
verdict(c.lose_zone_a())
