"""One holder of a module has a full disk, so its substitute is spared the past. Draining a node that holds
nothing fails after a minute with "c lacks old ticks of module m".

Right (disks.md): the node is drained, since two other holders have those ticks. The control fills no disk.
Cause: the handing over waited for every holder's gap, also one that is never filled.
"""

import os
from contextlib import suppress
from pathlib import Path

from rigs.case import CONTROL, verdict
from rigs.commands import ON_CLUSTER, my, sh, short, spawn
from rigs.shared_cluster import Cluster, holders, until

for name in "abcdef":
    os.makedirs("data/" + name)
    sh("mount", "-t", "tmpfs", "-o", "size=400m", "none", "data/" + name)
Cluster("abcdef").up()
Path("m.toml").write_text(
    'seed = 1\n[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = 100000\n'
    'cell = "SpikeSourcePoisson"\nparams = { rate = 10.0 }\n'
)
spawn("run", "m.toml", "--out", "r", "--ticks", 200000, *ON_CLUSTER, out="run.out")
pair = holders(until("r", 21000), "m")[:2]
for name in pair[: 0 if CONTROL else 1]:
    with suppress(OSError), open(f"data/{name}/filler", "wb", buffering=0) as file:
        while True:
            file.write(bytes(65536))
idle = [node["name"] for node in until("r", 29000)["nodes"] if not node["modules"]]
drained = my("cluster", "drain", "cluster.toml", idle[0])
verdict(drained[0] != 0 and short(drained))
