"""A module with a synapse list that loses both holders before the first saved tick is never restored, and
nothing says why. (Rig: cases/core.)

Only holders have the lists. Restorer::survey (launch/restorer.cpp) and ListStore::hear (store/list_store.cpp)
both do nothing while no tick is saved, and the command, which has the lists, hands them out once. A lock-step
run stays there until its robot starts. The step hangs, and `verify` says ok. Right: the command restores the
lists (B36, B37).

CONTROL=1: one step is taken first. DEAD=1: the holders stay down, and do not come back empty.
"""

import os
import random
import sys
import time
from pathlib import Path

from rigs.case import CONTROL, hit, need, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, short, spawn, start, wait
from rigs.core import Cluster, model, status, tail, verified

c = Cluster(5, head="exclusive = true\n")
model(homes=[["n3", "n4"]], mods=1)
R = random.Random(1)
Path("syn.csv").write_text(
    "source,target,weight,delay\n"
    + "".join(f"{R.randrange(64)},{R.randrange(64)},0.0001,{R.randrange(8, 15)}\n" for _ in range(70000))
)
with open("m.toml", "a") as file:
    file.write('[[projection]]\nfrom = "m0"\nto = "m0"\nconnect = { file = "syn.csv" }\n')
c.up()
c.listening()
cmd = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--pace", "lockstep", *ON_CLUSTER, out="cmd.log")
for _ in range(300):
    if os.path.exists("r/run.json") and (s := status()).get("phase") == "running":
        break
    time.sleep(0.2)
else:
    need(False, "no start")
hit(sum("input_log" in n["roles"] for n in s["nodes"] if n["modules"]) < 2, "both holders are members")


def robot():
    return wait(
        start(
            [
                sys.executable,
                "-c",
                "import myelin\n"
                "with myelin.connect('r') as run: run.step(100, {'range': [1.0] * 32}); run.saved()",
            ],
            out="robot.log",
        ),
        60,
    )


if CONTROL:
    need(robot() == 0, "no first step")
ok(verified())
c.down("n3", "n4")
if not os.environ.get("DEAD"):
    c.empty("n3")
    c.empty("n4")
    c.up("n3", "n4")
rc = robot()
print(tail("cmd.log", 6))
print(my("status", "r")[1])
say("verify:", short(my("verify", "r")))
verdict(rc != 0 and "the step does not return, and the command has not restored the module")
