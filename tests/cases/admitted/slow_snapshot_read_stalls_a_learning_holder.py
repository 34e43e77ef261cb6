"""While `verify` reads a live run's snapshots slowly, that holder of a learning module writes no pages, and
is taken for failed.

Opening each of eight snapshot files takes 3 s on n0. Nothing else on its disk is slow.

Right: n0 keeps its module, as it does when the snapshots' pages are slow. CONTROL=1 has the slow files, and
no reader. An export is tried first; it opens only one snapshot.
"""

import glob
import time
from pathlib import Path

from rigs.admitted import Cluster, learner, trace, until, verified
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, kill, ok, spawn

learner(inputs=6000, cells=1000, homes=["n0", "n1"])
c = Cluster(3)
c.up()
at = [word for tick in range(4608, 4608 + 8 * 320, 320) for word in ("--snapshot-at", tick)]
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--split", "off", *at, *ON_CLUSTER, out="run.out")
until(9000)
ok(verified())
files = need(glob.glob("data/n0/*/snapshots/0/*"), "no snapshots")
trace(c.p["n0"].pid, "openat", "delay_enter=3s", files, "calls.txt")
faults = []


def newest_page():
    return max(glob.glob("data/n0/*/pages/0/[0-9]*"), default="")


for words in (("export", "r", "synapses", "--at", at[-1], "--output", "weights.csv"), ("verify", "r")):
    seen = len(Path("run.out").read_text())
    page, since, longest = newest_page(), time.time(), 0
    if not CONTROL:
        reader = spawn(*words)
    for _ in range(300):
        time.sleep(0.1)
        longest = max(longest, time.time() - since)
        if newest_page() != page:
            page, since = newest_page(), time.time()
    if not CONTROL:
        kill(reader)
    news = [line for line in Path("run.out").read_text()[seen:].splitlines() if "n0" in line]
    say(
        words[0],
        f"slow calls so far: {Path('calls.txt').read_text().count('DELAYED')}; no page for {longest:.1f} s;",
        news[:3],
    )
    if longest > 10:
        faults.append(f"beside {words[0]} n0 wrote no page for {longest:.0f} s: {news[:2]}")
verdict(*faults)
