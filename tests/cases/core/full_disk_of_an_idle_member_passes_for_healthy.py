"""A member that holds no module and whose disk is full is called healthy again as soon as it has lost its
seat.

Four nodes in three zones. n2 is alone in its zone, keeps the input log and computes nothing. Its disk fills
up, and stays full. It loses its seat, and at once the run says that it is back. `status` shows no trouble on
it. Two seconds later a sound member is unseated in its favour, it fails again, and so on for as long as the
run lasts. Each time, the log has only two voters. With ZONES=0 the seat stays away, but `status` does not
name the full disk either.

Right: while the disk is full, `status` names it, and the node gets no seat. The control leaves the disk
alone.
"""

import json
import os
import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, spawn
from rigs.core import Cluster, model, status, trace, until

ZONES = os.environ.get("ZONES", "1") == "1"
model(homes=[["n0", "n1"]])
c = Cluster(
    4, head="exclusive = true\n", zones={"n0": "a", "n1": "b", "n2": "c", "n3": "a"} if ZONES else None
)
c.up()
c.listening()
command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--rover", *ON_CLUSTER, out="run.log")
idle = [
    n["name"] for n in need(until(1000), "the run does not begin")["nodes"] if n["roles"] and not n["modules"]
]
full = hit("n2" if "n2" in idle else not ZONES and idle and idle[0], "no idle member")
if not CONTROL:
    trace(c.p[full], "-e", "trace=fdatasync", "-e", "inject=fdatasync:error=ENOSPC")
time.sleep(2)
looks = []
end = time.time() + 20
while time.time() < end:
    s = status()
    looks.append("No space left" in json.dumps(s))
    time.sleep(0.3)
events = list(ok(my("export", "r", "events")).splitlines())
print(*events[:12], my("status", "r")[1], sep="\n")
back = sum(f"{full} is back" in line or f"{full} has recovered" in line for line in events)
failed = sum("No space left" in line for line in events)
verdict(
    not CONTROL
    and (sum(looks) < len(looks) * 0.8 or failed > 3)
    and f"the disk of {full} was full for 22 s: `status` named it in {sum(looks)} of {len(looks)} "
    f"looks; it was called back {back} times and failed as a member {failed} times"
)
