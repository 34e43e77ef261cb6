"""`report` blames `slow_input_log` for the ticks that a dead node made late, if the module has a sensor.

What happens: with `--copies 1` the node that computes a module is killed. It is no member of the input log,
which goes on sealing in time. The other holder takes over after 0.8 s. `report` puts those 800 late ticks
down to `slow_input_log`, for which the manual advises a longer delay or faster disks. What is right:
`stopped_module`, "no node was computing it, because one had failed" (report.md), as it says for a module
without a sensor.

CONTROL=1: the module has no sensor.
"""

import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.clocks import Cluster, model

c = Cluster(6)
model(deadline=5, delay=20, sensor=not CONTROL)
c.begin("--copies", 1)
time.sleep(1)
kills = []


def blamed():
    causes = c.report()["overrun_causes"]
    return [
        sum(x["late_ticks"] for x in causes if x["cause"] == name)
        for name in ("slow_input_log", "stopped_module")
    ]


for _ in range(12):
    st = need(
        c.until(lambda st: not st["degraded"] and st["tick"] - st["saved_ticks"] < 150, 30),
        "the run is not healthy",
    )
    node = next(n for n in st["nodes"] if n["computes"])
    before = blamed()
    c.down(node["name"])
    need(c.saved_past(st["tick"] + 2000, 30), "no take-over")
    if "input_log" not in node["roles"]:
        kills.append([b - a for a, b in zip(before, blamed())])
    if len(kills) == 4:
        break
    c.up(node["name"])
    time.sleep(4)
hit(kills, "only members computed the module")
wrong = [k for k in kills if k[0] > 500 and k[1] < 200]
verdict(
    f"after {len(wrong)} of {len(kills)} kills of a node that is no member, the late ticks went to "
    f"[slow_input_log, stopped_module] as {kills}"
    if wrong
    else "",
    held=f"held: late ticks by [slow_input_log, stopped_module]: {kills}",
)
