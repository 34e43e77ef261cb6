"""After a dead machine is replaced as failures.md says, `verify` of a finished run never passes.

Three nodes, and a finished run. One dies for good. n3 is listed and started with `cluster up`; the dead one
is taken out, and `cluster up` is given again.

Right (sharing.md: "No other node has to restart"): `verify` passes within a minute. CONTROL=1 restarts the
nodes afterwards.
"""

import signal
import time
from pathlib import Path

from rigs.admitted import LAUNCHED, Cluster, model, status, verified
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, mine, my, ok, short, tell

model()
c = Cluster(3, LAUNCHED)
ok(my("cluster", "up", "cluster.toml"))
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--rover", *ON_CLUSTER))
ok(verified())
(dead,) = [n["pid"] for n in status()["nodes"] if n["name"] == "n2"]
need(dead in set(mine()), "no n2")
tell([dead], signal.SIGKILL)
time.sleep(2)
c.empty("n2")
for names in (["n0", "n1", "n2", "n3"], ["n0", "n1", "n3"]):
    c.write(names)
    text = Path("cluster.toml").read_text()
    Path("cluster.toml").write_text(text.replace('name = "n2"\n', 'name = "n2"\nlaunch = ["false"]\n'))
    say("cluster up:", short(my("cluster", "up", "cluster.toml")))
if CONTROL:
    ok(my("cluster", "down", "cluster.toml"))
    ok(my("cluster", "up", "cluster.toml"))
check = verified(t=60)
say("cluster runs:", short(my("cluster", "runs", "cluster.toml")))
verdict(check[0] != 0 and "a minute after the replacement, verify: " + short(check))
