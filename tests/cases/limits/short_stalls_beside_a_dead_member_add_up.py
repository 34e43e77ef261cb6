"""One of three members is dead, under 20 MB of frames a second. The other two stall for 2 s, and then for
30 ms in each 100. If the stalls also cost elections, as on a busy host, the run stays seconds behind.

Right (samples.md): the run catches up. In the control all three live.
Cause: a leader's first hearing takes the whole backlog for its outage, and awaits the dead member for 2 s.
That makes the next backlog. Only within one leadership is it remembered who sat a hearing out.
"""

import signal
import time

from rigs.cameras import start_filming
from rigs.case import CONTROL, say, verdict
from rigs.limits import Cluster, kill, status

cluster = Cluster().up()
start_filming(20)
time.sleep(2)
if not CONTROL:
    kill(cluster.p["b"])
time.sleep(1)
behind = []
for stall in range(160):
    for how, seconds in (signal.SIGSTOP, 0.03 if stall else 2), (signal.SIGCONT, 0.07):
        for node in "ac":
            cluster.p[node].send_signal(how)
        time.sleep(seconds)
    if stall % 16 == 15 and (now := status("r")).get("tick"):
        behind.append(now["tick"] - now["saved_ticks"])
say("ticks behind:", behind)
verdict(min(behind[-4:]) > 4000 and f"the run stays over 4 s behind: {behind}")
