"""A model with an array file of 10 million spikes passes `check` and `run` for nodes of 280 MB, and the
kernel then kills both holders.

`check` gives each holder 228 MB and no shortage. The holders die while they build the module, the run waits
for ever, and an earlier run of another user cannot be read.

Right: refuse the model with status 2, or run it within the limit. In the control the file has 2 million
spikes.
"""

import json
import time

import numpy as np
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, poll
from rigs.limits import SMALL, Cluster, my, show, spawn, text, write

LIMIT = 280
c = Cluster(mb=dict.fromkeys("abc", LIMIT)).up()
need(
    show(
        "run", write("s.toml", SMALL), "--out", "earlier", "--ticks", 500, "--pace", "off", *ON_CLUSTER
    ).status
    == 0,
    "a small run",
)
i = np.arange(2_000_000 if CONTROL else 10_000_000, dtype="u4")
np.save("spikes.npy", np.stack([i % 1000, i // 1000 * 100 + i % 97], 1))
write(
    "m.toml",
    '[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = 1000\n'
    'cell = "SpikeSourceArray"\nparams = { spike_ticks = { file = "spikes.npy" } }\n',
)
plan = json.loads(my("check", "m.toml", "--json", *ON_CLUSTER).out)
planned = {n: x["memory_bytes"] >> 20 for n, x in plan["nodes"].items()}
command = spawn("run", "m.toml", "--out", "r", "--ticks", 100, "--pace", "off", *ON_CLUSTER, out="r.log")
poll(lambda: c.dead() or command.poll() is not None, 90)
time.sleep(3)
if c.dead():
    verdict(
        f"check planned {planned} MB on nodes of {LIMIT}, with shortage {plan.get('shortage')}; "
        f"nodes ended by signal: {c.dead()}; "
        f"digest of an earlier run: status {my('digest', 'earlier', t=40).status}"
    )
need(command.poll() in (0, 2), text("r.log"))
verdict(None, held=f"status {command.poll()}, planned {planned}, peaks {c.peaks()}")
