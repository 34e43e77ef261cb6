"""A model whose parameters are in array files kills a small node that holds none of its modules, and again at
every restart.

Fifteen modules of 200,000 cells with five listed parameters are pinned to two large nodes. Node c has 200 MB,
and `check` gives it 0 MB. It is sent the whole model in one message, and the kernel kills it.

Right: the node stays within its limit, since "what a node only stores, copies or serves may be larger than
its memory", or `run` refuses. In the control the same parameters are drawn from a distribution.
"""

import json

import numpy as np
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import Cluster, my, spawn, text, write

c = Cluster(mb={"c": 200}).up()
np.save("v.npy", np.random.default_rng(1).uniform(5, 10, 200_000))
value = "{ uniform = [5, 10] }" if CONTROL else '{ file = "v.npy" }'
write(
    "m.toml",
    "".join(
        f'[[module]]\nname = "m{k}"\nnodes = ["a", "b"]\n[[module.population]]\nname = "p"\n'
        f'size = 200000\ncell = "IF_curr_exp"\n'
        + "".join(f"params.{p} = {value}\n" for p in ["cm", "tau_m", "tau_syn_E", "tau_syn_I", "tau_refrac"])
        for k in range(15)
    ),
)
plan = json.loads(my("check", "m.toml", "--json", *ON_CLUSTER).out)
planned = {n: x["memory_bytes"] >> 20 for n, x in plan["nodes"].items()}
command = spawn("run", "m.toml", "--out", "r", "--ticks", 100, "--pace", "off", *ON_CLUSTER, out="r.log")
poll(lambda: command.poll() is not None, 60)
say(text("r.log")[-300:])
deaths = 0
while c.dead() and (deaths := deaths + 1) < 4:
    c.up("c", wait=False)
    poll(c.dead, 10)
if deaths:
    verdict(
        f"check planned {planned} MB, with shortage {plan.get('shortage')}; node c of 200 MB was "
        f"killed in {deaths} of {min(deaths + 1, 4)} starts; run's status {command.poll()}"
    )
need(command.poll() in (0, 2), text("r.log"))
verdict(None, held=f"status {command.poll()}, planned {planned}, peaks {c.peaks()}")
