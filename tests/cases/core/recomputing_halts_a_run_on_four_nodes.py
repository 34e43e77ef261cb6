"""On four machines, recomputing a module whose two holders died halts an input log that was sound. (Rig:
cases/core.)

One of the dead holders was a member, so two members are left, and they vote and lead. The command recomputes
the module onto one of them, which loads it by leaving the run and joining again (CurrentRun::reload,
node/current_run.cpp). That ends its right to vote until the dead member answers, so nothing is saved any
more. No node restarted, and two members never failed.

Right: the run goes on by itself (B36; recomputing.md wants `--without` only if the lost machines were two
members).

CONTROL=1: the same with a fifth machine.
"""

import time
from pathlib import Path

from rigs.case import CONTROL, hit, need, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, short, spawn
from rigs.core import Cluster, model, status, tail, until, verified

c = Cluster(5 if CONTROL else 4, head="exclusive = true\n")
model(homes=[["n0", "n1"], ["n2", "n3"], ["n0", "n2"], ["n1", "n3"]], mods=4)
c.up()
c.listening()
cmd = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="cmd.log")
need(until(1000), "no start")
ok(verified())
s = need(until(1000), "no status")
members = {n["name"] for n in s["nodes"] if "input_log" in n["roles"]}
pair = hit(
    next(
        (p for p in (("n0", "n1"), ("n2", "n3"), ("n0", "n2"), ("n1", "n3")) if len(members & set(p)) == 1),
        None,
    ),
    "no module has just one member as a holder",
)
elsewhere = {m for n in s["nodes"] if n["name"] not in pair for m in n["modules"]}
hit(len(elsewhere) < 4, "a stand-in has joined the two holders")
say("members", sorted(members), "kill", pair)
c.down(*pair)
for _ in range(900):
    if "recomputed module" in Path("cmd.log").read_text():
        break
    time.sleep(0.1)
else:
    need(False, "nothing was recomputed: " + tail("cmd.log"))
at = status().get("saved_ticks") or s["saved_ticks"]
went_on = until(at + 2000, 45)
print(tail("cmd.log", 25))
print(my("status", "r", t=30)[1])
say("export:", short(my("digest", "r", t=40)))
need(all(p.poll() is None for n, p in c.p.items() if n not in pair), "another node has ended")
verdict(
    not went_on
    and f"the module was recomputed, and then the run stood still at tick {at} with two sound members"
)
