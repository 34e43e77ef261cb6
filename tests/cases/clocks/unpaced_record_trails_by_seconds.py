"""In a healthy run with `--pace off`, ticks become readable seconds after they were computed.

What happens: two modules run on three nodes with the default two copies, so one node has twice the work of
the others. No fault is made, and `status` has nothing under `degraded`. A client gets a tick's actuator value
when it is computed, and a follower of the record gets that tick up to 3 or 6 s later. `report`'s own
`publish_lag_ms` says the same. A bare timer and a bare sync beside it take milliseconds. What is right:
"While the run is healthy, a tick is readable within 200 ms of being computed" (promises.md).

CONTROL=1: `--copies 1`.
"""

import os
import statistics
import threading
import time

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model

c = Cluster(3)
model(pins=(None, None), size=60000, sensor=False, link=20)
c.begin("--pace", "off", "--split", "off", *["--copies", 1] * CONTROL, ticks=10**8)
robot = c.robot(do="values batches")
syncs, degraded, end = [], [], time.time() + 25


def bare():
    with open("bare", "wb", buffering=0) as f:
        while time.time() < end:
            t = time.time()
            f.write(bytes(4096))
            os.fdatasync(f.fileno())
            syncs.append(1000 * (time.time() - t))
            time.sleep(0.03)


threading.Thread(target=bare, daemon=True).start()
while time.time() < end:
    time.sleep(1)
    degraded += c.status()["degraded"]
got = robot()
need(c.my("stop", "R")[0] == 0, "stop")
need(not degraded, f"the run was not healthy: {degraded[:1]}")
came = {tick: at for tick, _, at in got["values"]}
lags = sorted(1000 * (at - came[t]) for a, b, at in got["batches"] for t in range(a, b) if t in came)
need(len(lags) > 1000, "too few batches")
own = c.report()["publish_lag_ms"]
lag, sync = statistics.median(lags), statistics.median(syncs)
text = (
    f"from a tick's actuator value to its batch: median {lag:.0f} ms, most {max(lags):.0f}; "
    f"report's publish_lag_ms: p50 {own['p50']:.0f}, max {own['max']:.0f}; "
    f"bare sync: median {sync:.1f} ms, most {max(syncs):.0f}; bare timer: most "
    f"{max([x[1] for x in got['timer']], default=10):.0f} ms"
)
verdict(
    text if min(lags[len(lags) * 9 // 10], own["p99"]) > 400 + 3 * max(syncs) else "", held="held: " + text
)
