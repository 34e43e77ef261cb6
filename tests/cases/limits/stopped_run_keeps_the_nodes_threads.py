"""After one user's run has been stopped and deleted, its nodes compute on for it, and the next user's run
stands still for over a minute.

The first run has 3,000 own cells with 64 coupled linear variables, within all limits. One accepted `run.set`
gives each its own very short tau, so each needs a matrix exponential. `stop` and `delete` succeed at once,
and the nodes pass for free. The next run, of 100 cells, takes them and saves no tick. Ordinary time constants
do the same with more cells; short ones only keep this script small.

Right: a run that has ended frees its nodes (or the intervention is refused). In the control all cells get the
same tau.
"""

import os
import time

import myelin
import numpy as np
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import SMALL, Cluster, cpu, show, spawn, status, text, write

N = 3000
c = Cluster().up()
ring = "".join(f"dx{i}/dt = (x{(i + 1) % 64} / 2 - x{i}) / tau\n" for i in range(64))
write(
    "m.toml",
    f'[[cell]]\nname = "ring"\nparams = {{ tau = 5 }}\nequations = """\n{ring}"""\n[[module]]\nname = "m"\n'
    f'interventions = {{ deadline = 200, delay = 201 }}\n[[module.population]]\nname = "p"\n'
    f'size = {N}\ncell = "ring"\n',
)
first = spawn(
    "run", "m.toml", "--out", "first", "--ticks", 1000000, "--split", "off", *ON_CLUSTER, out="first.log"
)
need(
    poll(lambda: os.path.exists("first/run.json") and status("first").get("saved_ticks"), 60),
    text("first.log"),
)
with myelin.connect("first") as run:
    try:
        tick = run.tick() + 50
        run.set("m", tick, tau=1e-30 if CONTROL else np.linspace(1e-30, 2e-30, N))
    except myelin.InputError as error:
        verdict(None, held=f"refused: {error}")
need(poll(lambda: status("first").get("saved_ticks", 0) >= tick + 100, 40), text("first.log"))
time.sleep(3)
need(show("stop", "first").status == 0, "stop")
first.wait(30)
need(show("delete", "first", "--yes").status == 0, "delete")
show("cluster", "status", "cluster.toml")
r = show("run", write("s.toml", SMALL), "--out", "second", "--ticks", 500, "--pace", "off", *ON_CLUSTER, t=60)
verdict(
    r.status != 0
    and f"after stop and delete, another run of 100 cells and 500 ticks: status {r.status} after "
    f"{r.seconds:.0f} s, "
    f"{r.err.splitlines()[-1]!r}; nodes' core-seconds {[round(cpu(p.pid)) for p in c.p.values()]}",
    held=f"the next run took {r.seconds:.1f} s",
)
