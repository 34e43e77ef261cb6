"""Three nodes of 450 MB take 20 MB of frames a second. One's disk is full for 20 s, and a second after it has
room again the run is stopped. The kernel then sometimes kills that node for its memory.

Right (memory.md): a node heeds the memory limit. In the control no disk is full.
Likely cause: the repair of the stopped run, which copies the tails and the input log, is in no budget.
"""

import resource
import signal
import time

from rigs.cameras import start_filming
from rigs.case import CONTROL, need, verdict
from rigs.commands import poll
from rigs.limits import Cluster, show

cluster = Cluster(mb=dict.fromkeys("abc", 450)).up()
start_filming(20)
time.sleep(5)
if not CONTROL:
    resource.prlimit(cluster.p["b"].pid, resource.RLIMIT_FSIZE, (4096, resource.RLIM_INFINITY))
time.sleep(20)
need(not cluster.dead(), f"nodes ended before the stop: {cluster.dead()}")
resource.prlimit(cluster.p["b"].pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
time.sleep(1)
show("stop", "r")
poll(cluster.dead, 10)
verdict(
    *(f"{node} was killed" for node, end in cluster.dead().items() if end == -signal.SIGKILL),
    held=f"all nodes live, with peaks of {cluster.peaks()} MB",
)
