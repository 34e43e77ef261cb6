"""`status` of an earlier run calls a node down, and its copies missing or damaged, when only its disk hangs.

Right: the node is up, as `cluster status` says, or its disk is named. CONTROL=1 leaves the disk alone.
"""

import time

from rigs.admitted import Cluster, brief, model, status, trace, verified
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, short

model(sensor=False, homes=[["n0", "n1"]])
c = Cluster(3)
c.up()
for out in ("r", "later"):
    ok(my("run", "m.toml", "--out", out, "--ticks", 5000, "--pace", "off", *ON_CLUSTER))
    ok(verified(out))
if not CONTROL:
    trace(c.p["n0"].pid, "pread64,fsync,fdatasync,getdents64", "delay_enter=1000s")
time.sleep(12)
s = status(t=90)
need(s, "no status")
node = s["nodes"][0]
say(node, brief(s))
listed = my("cluster", "status", "cluster.toml")
say("cluster status:", short(listed))
verdict(
    listed[0] == 0
    and not node["up"]
    and "disk" not in str([node["trouble"], s["degraded"]])
    and f"cluster status has n0 up, and status says up = false and {s['degraded'][:2]}"
)
