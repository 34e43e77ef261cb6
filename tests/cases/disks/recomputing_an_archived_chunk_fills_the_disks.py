"""A run with a replicated archive has outgrown its nodes' disks, as it is meant to. One chunk in the archive
is then damaged. `resume` cannot recompute it: it fills three nodes' disks in turn, and ends with status 1.

Right (disks.md): "A damaged one is replaced from a node, or recomputed by `resume`". The control has disks
that hold the whole past. It showed in 2 of 4 runs: the node may move chunks on in time for one attempt to get
through.
Cause: RestoredCopy::confirm (fork/restoration.cpp) stores every chunk from tick 0 on the target node, also
those that are whole in the archive, and nothing waits for the offloader. A fork's PastWriter has
store_in_archive.
"""

import glob
import os
from pathlib import Path

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, sh, short, show
from rigs.shared_cluster import Cluster

os.mkdir("share")
for name in "abcd":
    os.makedirs("data/" + name)
    sh("mount", "-t", "tmpfs", "-o", f"size={400 if CONTROL else 24}m", "none", "data/" + name)
cluster = Cluster("abcd")
cluster.up()
Path("m.toml").write_text(
    'seed = 1\n[[module]]\nname = "m"\nnodes = ["a", "b"]\n[[module.population]]\nname = "p"\nsize = 20000\n'
    'cell = "SpikeSourcePoisson"\nparams = { rate = 10.0 }\n'
)
archive = ("--archive", "share", "--archive-replicated")
ok(show("run", "m.toml", "--out", "r", "--ticks", 8 * 4096, "--pace", "off", *ON_CLUSTER, *archive))
for chunks in range(8, 72, 8):  # in steps, since an unpaced run can outrun the moving
    ok(my("resume", "r", "--ticks", chunks * 4096))
    need(poll(lambda: not glob.glob("data/*/*/record/[0-9]*/*/[0-9]*"), 30), "the chunks do not move")
ok(show("verify", "r"))
digest = my("digest", "r")
victim = Path(sorted(glob.glob("share/*/*/record/0/*/[0-9]*"))[-10])
victim.write_bytes(victim.read_bytes()[:-1])
show("verify", "r")
resumed = my("resume", "r", t=200)
verdict(my("digest", "r") != digest and "the chunk stays lost: " + short(resumed))
