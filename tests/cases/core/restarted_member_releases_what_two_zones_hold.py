"""With two zones, a member that restarts acts on the entries that were held for a slow third member. Clients
get receipts that its zone's loss would take back.

Member::hold_ is only in memory, so a restarted member applies its log up to the stored commit mark.

Right: no sample is accepted before the third member has it on its disk (zones.md). CONTROL=1: no restart.
"""

import time

import myelin
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, ok, spawn
from rigs.core import Cluster, model, status, trace, until, verified

c = Cluster(3, "exclusive = true\n", {"n0": "a", "n1": "a", "n2": "b"})
model()
c.up()
c.listening()
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER)
need(until(1000), "no start")
ok(verified())
follower = next(node["name"] for node in status()["nodes"] if "input_leader" not in node["roles"])
run = myelin.connect("r")
run.send("range", run.tick(), [0] * 32).result()
began = time.time()
trace(c.p["n2"], "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=20000000")
time.sleep(0.2)
receipts = []
for _ in range(100):
    receipts.append(run.send("range", run.tick(), [1] * 32))
    time.sleep(0.008)
need(not any(receipt.done() for receipt in receipts), "nothing is held")
if not CONTROL:
    c.down(follower)
    c.up(follower)
time.sleep(1.5)
accepted = sum(receipt.done() and receipt.result() == "accepted" for receipt in receipts)
need(time.time() < began + 4, "the disk may count as hung by now")
verdict(accepted and f"{accepted} samples were accepted that only one zone has")
