"""Both holders of a module have full disks, and substitutes have taken over. Draining one of the full nodes
mostly fails after a minute with "d lacks old ticks of module m", though four nodes have room.

Right (disks.md): the substitutes copy the past "once the full node falls silent, is drained, or has room
again". The control fills only the disk of the node that is drained.
Likely cause: one substitute copies the past first. The other is then spared the rest, since the first and the
other full node have it (spared_past), so its gap stays, and the handing over waits for that gap.
"""

import glob
import os
from contextlib import suppress
from pathlib import Path

from rigs.case import CONTROL, say, verdict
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
for name in pair[: 1 if CONTROL else 2]:
    with suppress(OSError), open(f"data/{name}/filler", "wb", buffering=0) as file:
        while True:
            file.write(bytes(65536))
until("r", 29000)
drained = my("cluster", "drain", "cluster.toml", pair[0])
say(pair, "first chunks are on", glob.glob("data/*/*/record/0/*/00000000"))
verdict(drained[0] != 0 and short(drained))
