"""One accepted `set_projection(weights=0.002)` makes the kernel kill both holders, and again whenever they
are restarted.

The projection has 16 million redrawn synapses, under the limit of 2^24, and takes no memory. The nodes have
300 MB each. The call lists all synapses, and no one asks whether there is room. It is in the input log, so
restarted nodes do it again. Meanwhile `stop` fails and other users' runs cannot be read.

Right: "a node heeds the memory limit": refuse the call, or fail that run with a message. In the control the
call is `scale=2`.
"""

import os
import time

import myelin
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import SMALL, Cluster, my, show, spawn, status, text, write

c = Cluster(mb=dict.fromkeys("abc", 300)).up()
need(
    show(
        "run", write("s.toml", SMALL), "--out", "earlier", "--ticks", 500, "--pace", "off", *ON_CLUSTER
    ).status
    == 0,
    "a small run",
)
write(
    "m.toml",
    '[[module]]\nname = "m"\ninterventions = { deadline = 200, delay = 201 }\n'
    '[[module.population]]\nname = "p"\nsize = 16000\ncell = "IF_curr_exp"\n'
    '[[projection]]\nfrom = "m"\nto = "m"\nconnect = { fixed_outdegree = 1000 }\nweight = 0.001\ndelay = 1\n',
)
spawn("run", "m.toml", "--out", "r", "--ticks", 1000000, *ON_CLUSTER, out="r.log")
need(poll(lambda: os.path.exists("r/run.json") and status("r").get("saved_ticks"), 60), text("r.log"))
try:
    with myelin.connect("r") as run:
        run.set_projection(0, run.tick() + 100, **({"scale": 2} if CONTROL else {"weights": 0.002}))
except (myelin.InputError, myelin.RunError) as error:
    say("refused:", error)
rounds = []
while len(rounds) < 3 and poll(c.dead, 10):
    time.sleep(2)
    rounds.append(c.dead())
    if len(rounds) < 3:
        c.up(*c.dead(), wait=False)
verdict(
    rounds
    and f"nodes ended by signal, at first and after each restart: {rounds}; then stop: status "
    f"{my('stop', 'r').status}, "
    f"digest of an earlier run: status {my('digest', 'earlier').status}",
    held=f"all nodes live, peaks {c.peaks()}",
)
