"""Default snapshots take far more than a tenth of the free disk once a static projection's weights are set.

A fork sets the weights of a `fixed_outdegree` projection with `--set-projection`. From then on each
checkpoint, and so each default snapshot, has 4 bytes for each synapse. The schedule was made as if they took
nothing, and nothing checks it later. So snapshots that nobody asked for, and that nothing but `delete`
removes, fill the disk.

Right: "by an upper estimate, all of them take at most a tenth of the space that was free" (forks.md).

It mounts a small tmpfs, so it needs root. CONTROL=1 scales the projection in place of setting it.
"""

import glob
import os
import shutil
import subprocess

from rigs.case import CONTROL, confirm, need
from rigs.keeping import call, ok

MODEL = """seed = 1
[[module]]
name = "m"
interventions = { deadline = 5, delay = 20 }
population = [
  { name = "in", size = 1000, cell = "SpikeSourcePoisson", params = { rate = 0.05 } },
  { name = "out", size = 1000, cell = "IF_curr_delta" },
]
[[projection]]
from = "m.in"
to = "m.out"
connect = { fixed_outdegree = 2000 }
weight = 0.01
delay = 2
"""


def test():
    with open("m.toml", "w") as file:
        file.write(MODEL)
    options = ("--pace", "off", "--threads", 1, "--copies", 1)
    ok("run", "m.toml", "--out", "parent", "--ticks", 1000, *options)
    os.mkdir("disk")
    need(subprocess.call(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", "disk"]) == 0, "cannot mount")
    try:
        free = shutil.disk_usage("disk").free
        change = "0,1000,scale=2" if CONTROL else "0,1000,weights=0.02"
        ticks = int(os.environ.get("TICKS", 1_010_000))
        forked = call(
            "fork",
            "parent",
            "--at",
            1000,
            "--out",
            "disk/fork",
            "--ticks",
            ticks,
            "--set-projection",
            change,
            *options,
            limit=160,
        )
        files = glob.glob("disk/fork/nodes/*/*/snapshots/*/*")
        taken = sum(map(os.path.getsize, files))
        need(forked.status == 0 or taken > free / 10, str(forked))
        return (
            taken <= free / 10,
            f"{len(files)} files of default snapshots take {taken / 1e6:.0f} MB, or "
            f"{taken / free:.0%} of the {free / 1e6:.0f} MB that were free; the fork gave "
            f"{forked.status}: {forked.err.strip().splitlines()[-1]}",
        )
    finally:
        subprocess.call(["umount", "--lazy", "disk"])


confirm(test)
