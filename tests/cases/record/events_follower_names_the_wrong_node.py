"""`export events --follow` names the wrong node, or fails, once the run has taken a node that it did not have
when the follower began.

What happens: a run has three nodes of a shared cluster, and somebody follows its events. A machine is added,
and a node fails. The follower prints that the modules are on an idle node that never was in the run, while
`export events` afterwards names the right one for the same rows. With NODES=3 the cluster has no idle node,
and the follower fails instead. What is right: all readers get the same rows, nothing that was read is taken
back, and connected readers follow a run onto an added machine.

CONTROL=1: the follower begins after the machine was added.
"""

import os
import time
from pathlib import Path

from rigs.case import PROGRAM, hit, need, verdict
from rigs.network import Net
from rigs.network_run import begin, model

c = Net(int(os.environ.get("NODES", 4)), later=1)
model(modules=6)
cmd = begin(c, "--nodes", 3)


def follow():
    p = c.start(PROGRAM, "export", "R", "events", "--follow", out="followed", err="errors")
    time.sleep(3)
    return p


if not os.environ.get("CONTROL"):
    follower = follow()
new = c.all[-1]
c.names.append(new)
c.write()
c.up(new)
time.sleep(1)
c.my("cluster", "up", "cluster.toml")
st = need(
    c.until(lambda st: any(n["name"] == new and n["up"] for n in st["nodes"]), 20), "the machine did not join"
)
if os.environ.get("CONTROL"):
    follower = follow()
time.sleep(3)
lost = max(st["nodes"], key=lambda n: len(n["modules"]))["name"]
c.down(lost)


def holds(st, name):
    return any(n["name"] == name and n["modules"] for n in st["nodes"])


st = need(c.until(lambda st: holds(st, new) or not holds(st, lost), 20), "no module moved")
hit(holds(st, new), "the others got every module")  # as they do if the new machine was once slow
c.up(lost)
time.sleep(2)
need(c.my("stop", "R")[0] == 0, "stop")
rc = follower.wait(60)
got, final = Path("followed").read_text().splitlines(), c.my("export", "R", "events")[1].splitlines()
need(len(final) > 2, "export")
wrong = [(a, b) for a, b in zip(got, final) if a != b]
verdict(
    f"the follower (status {rc}) printed {len(wrong)} rows that differ from the export: "
    f"{wrong[0][0]} for {wrong[0][1]}"
    if wrong
    else f"the follower ended with status {rc} after {len(got)} of {len(final)} rows: "
    f"{Path('errors').read_text().strip()!r}"
    if rc or got != final
    else "",
    held=f"held: the follower and the export have the same {len(final)} rows",
)
