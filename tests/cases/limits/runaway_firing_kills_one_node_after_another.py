"""One large sample makes 50,000 cells fire at every other step, and the kernel then kills the cluster's nodes
in turn.

`check` gives the module 3 MB, and each node has 300. A holder's memory grows with the ticks until it is
killed. The spare that takes over follows, and so does a restarted node.

Right: memory.md has one exception to the budget, which is close snapshots, and says that "a shortage costs
only time"; model.md says that a model whose firing runs away still runs. So the run goes on slowly, or fails
with a message. In the control the sample is 1 and not 1,000.
"""

import os

import myelin
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import Cluster, spawn, status, text, write

c = Cluster(mb=dict.fromkeys("abc", 300)).up()
write(
    "m.toml",
    'step = 0.1\n[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = 50000\n'
    'cell = "IF_curr_exp"\n[[sensor]]\nname = "s"\nto = "m"\ndeadline = 200\ndelay = 201\n',
)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 6000, "--split", "off", *ON_CLUSTER, out="r.log")
need(poll(lambda: os.path.exists("r/run.json") and status("r").get("saved_ticks"), 60), text("r.log"))
with myelin.connect("r") as run:
    run.send("s", run.tick() + 50, [1.0 if CONTROL else 1000.0])
poll(lambda: len(c.dead()) >= 2 or command.poll() is not None, 150)
verdict(
    c.dead()
    and f"nodes of 300 MB ended by signal: {c.dead()}; "
    + " ".join(line for line in text("r.log").splitlines() if "failed" in line),
    held=f"all nodes live, peaks {c.peaks()}",
)
