"""In a paced run that is over 2 s late, a dead member keeps its seat for almost 6 s, and a restart in that
time halts the run for good.

Six nodes. The model is too large for its threads, so the run falls behind. A member that holds no module dies
for good. Three seconds later, four times the promised 750 ms, another member restarts, with its disk. Nothing
is saved any more.

Right: the seat has moved after about 750 ms (docs/operations/promises.md), so the run goes on. The control
has a model that keeps pace.
"""

import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, spawn
from rigs.core import Cluster, model, status, tail, until

model(homes=[["n0", "n1"]])
c = Cluster(6, head="exclusive = true\n")
if not CONTROL:
    with open("m.toml", "a") as file:
        file.write(
            '[[module]]\nname = "big"\nnodes = ["n0", "n1"]\n[[module.population]]\nname = "p"\n'
            'size = 2000000\ncell = "IF_cond_exp"\n[[stimulus]]\nto = "big"\n'
            "poisson = { rate = 500.0, weight = 0.00001 }\n"
        )
c.up()
c.listening()
command = spawn(
    "run", "m.toml", "--out", "r", "--ticks", 10**6, "--rover", "--split", "off", *ON_CLUSTER, out="run.log"
)
need(until(1000, 200), "the run does not begin")
for _ in range(0 if CONTROL else 200):
    s = status()
    if (s.get("tick") or 0) - (s.get("saved_ticks") or 0) > 3000:
        break
    time.sleep(0.2)
else:
    hit(CONTROL, "the run does not fall behind")


def members():
    return [n["name"] for n in status().get("nodes", []) if n["roles"]]


s = status()
dead, second = need([n["name"] for n in s["nodes"] if n["roles"] == ["input_log"]], "no followers")[:2]
c.down(dead)
time.sleep(3)
kept = dead in members()
c.down(second)
c.up(second)
time.sleep(2)
saved = need(until(1), "status has no saved mark")["saved_ticks"]
went_on = until(saved + 200, 30)
verdict(
    not went_on
    and f"at {s['tick'] - s['saved_ticks']} ms late, {dead} {'still had' if kept else 'had lost'} "
    f"its seat 3 s after it died; after a restart of {second} nothing was saved for 30 s: "
    f"{tail('run.log', 1).strip()[-160:]}"
)
