"""An overloaded paced run with two copies loses one node. Saving and the actuator then stand still for about
a minute.

In a late run a following copy stores its twin's blocks, and is behind its own log. Runner::steer lets it give
way to every other module until it has got to the end of that log, as long as the placement names a second
computing copy. But the twin that made those blocks is dead, and its substitute is behind the same log and
gives way too. So no node computes the module while any other module has a tick to do. Those that do not hear
from it go on for 32,768 ticks, until their tails are full.

Right: "With two copies its modules' twins carry on." The script allows 20 s without a saved tick, and four
times what the twin has to recompute at the run's pace if that is more. CONTROL=1 kills no node.
"""

import os
import time

from rigs.bursts import chain_model, ticks_on
from rigs.case import CONTROL, hit, say, verdict
from rigs.commands import ON_CLUSTER, poll, spawn
from rigs.shared_cluster import Cluster, holders, status, until

E = os.environ.get
os.environ["SPDLOG_LEVEL"] = "debug"
if E("UNPINNED"):
    chain_model([None] * 6, None, fan=4000, learns=not E("STATIC"))
else:
    chain_model(["bc", "cb"], "ab", learns=not E("STATIC"), feedback=bool(E("FEEDBACK")))
MOTOR = 6 if E("UNPINNED") else 2
c = Cluster("abc")
c.up()
run = spawn(
    "run", "m.toml", "--out", "r", "--ticks", 400000, *ON_CLUSTER, "--rover", "--split", "off", out="run.out"
)
until("r", 1500, 200)


def trailing():
    at = sorted((ticks_on(n).get(MOTOR, 0), n) for n in holders(status("r"), "motor"))
    return at if len(at) == 2 and at[1][0] > at[0][0] + 150 else None


(behind, twin), (ahead, first) = hit(poll(trailing, 40), "no copy of motor follows its twin")
s = until("r", 1500)
pace = s["saved_ticks"] / s["tick"] * 1000
hit(pace < 900, "the run is not overloaded")
allowed = max(20, 4 * (ahead - behind) / pace)
say(f"{pace:.0f} ticks a second; motor is at {ahead} on {first}, and at {behind} on {twin}")
if not CONTROL:
    c.down(first)
began = moved = time.time()
mark, longest, where = s["saved_ticks"], 0, ""
while time.time() < began + float(E("WATCH", allowed + 8)) and run.poll() is None:
    time.sleep(0.5)
    if (saved := status("r").get("saved_ticks") or 0) > mark:
        mark, moved = saved, time.time()
    elif time.time() - moved > longest:
        longest = time.time() - moved
        where = f" at {mark}, with the copies by module at " + ", ".join(
            f"{n} {ticks_on(n)}" for n in "abc" if n != first
        )
facts = (
    f"the run made {pace:.0f} ticks a second, and motor's twin was {ahead - behind} ticks "
    f"behind; the saved mark then stood for {longest:.1f} s{where}"
)
verdict(facts if longest > allowed else "", held=facts)
