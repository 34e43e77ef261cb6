"""A lost module is recomputed three times onto the same spare, whose disk is full, and then never again.
(Rig: cases/core.)

An idle node reports no trouble, and node_to_restore_on (launch/restorer.cpp) remembers no failure, so all
three attempts go to it, though four sound nodes with room stand by. The command then gives up for good, also
once that disk has room again.

Right: the next attempt goes to another node, and the run goes on (B36, B19). CONTROL=1: no disk is full.
"""

import time
from pathlib import Path

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, spawn
from rigs.core import Cluster, model, status, trace, until, verified

c = Cluster(7, head="exclusive = true\n")
model(homes=[["n3", "n4"]], mods=1)
c.up()
c.listening()
cmd = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="cmd.log")
s = need(until(1000), "no start")
spares = [n["name"] for n in s["nodes"] if not n["roles"] and not n["modules"]]
hit(len(spares) >= 2, f"spares: {s['nodes']}")
ok(verified())
if not CONTROL:
    trace(c.p[spares[0]], "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:error=ENOSPC")
c.down("n3", "n4")
time.sleep(2)
at = status().get("saved_ticks") or s["saved_ticks"]
went_on = until(at + 2000, 100)
print("".join(line for line in Path("cmd.log").read_text().splitlines() if not line.startswith("tick")))
print(my("status", "r", t=30)[1])
verdict(
    not went_on
    and f"the run stands at tick {at} after {Path('cmd.log').read_text().count('cannot recompute')} "
    f"attempts, though {spares[1]} is sound and idle"
)
