"""After one machine has died, `cluster drain` of the node that took its place waits without end, and says
nothing.

What happens: in a run with --copies 1, the node that computes a module dies. Its standby computes, and a
third node becomes the standby. The dead machine is taken out of the cluster file, and `verify` passes. A
drain of that third node then moves nothing, is not refused and never returns, though the run has healthy idle
nodes. What is right: the drain hands the copy over and returns, or is refused with a reason (sharing.md).

CONTROL=1: no machine dies before the standby is drained.
"""

import os

from rigs.case import need, verdict
from rigs.network import Net
from rigs.network_run import begin, model

c = Net(7)
model()
cmd = begin(c, "--copies", 1, "--nodes", 6)


def standby(st):
    return [n["name"] for n in st["nodes"] if n["modules"] and not n["computes"]]


def settled(st):
    return (
        len(standby(st)) == 1
        and sum(bool(n["modules"]) for n in st["nodes"]) == 2
        and all(n["up"] for n in st["nodes"] if n["modules"])
    )


st = need(c.saved_past(500), "nothing is saved")
if not os.environ.get("CONTROL"):
    dead = next(n["name"] for n in st["nodes"] if n["computes"])
    c.down(dead)
    c.names.remove(dead)
    c.write()
    need(c.my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
    need(c.saved_past(st["saved_ticks"] + 4000), "the run did not go on")
need(not c.verified(), "verify")
st = need(c.until(settled), "the holders do not settle")
node = standby(st)[0]
rc, _, said = c.my("cluster", "drain", "cluster.toml", node, t=75)
after = c.status()
need(after["saved_ticks"] >= st["saved_ticks"], "status")
verdict(
    f"the drain of {node} has neither ended nor been refused after 75 s, in which the run saved "
    f"{after['saved_ticks'] - st['saved_ticks']} ticks; it said only {said.strip()!r}; "
    f"holders {[n['name'] for n in after['nodes'] if n['modules']]}, idle "
    f"{[n['name'] for n in after['nodes'] if n['up'] and not n['modules']]}, degraded "
    f"{after['degraded']}"
    if rc == "HUNG"
    else "",
    held=f"held: the drain ended with status {rc}: {said.strip().splitlines()[-1]!r}",
)
