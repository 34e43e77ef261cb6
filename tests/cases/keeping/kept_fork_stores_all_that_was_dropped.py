"""`fork --keep` from a tick between snapshots stores its parent's whole dropped past, and fills the disk.

Right (disks.md): a run that fits its disks only by --keep can be forked with --keep.
So the fork's scratch run must drop old chunks too. The control forks at the snapshot.
"""

import os

from rigs.case import CONTROL, say, verdict
from rigs.commands import ok, sh, short, show

os.mkdir("disk")
sh("mount", "-t", "tmpfs", "-o", "size=180m", "none", "disk")
with open("m.toml", "w") as file:
    file.write(
        '[[module]]\nname = "m"\n[[module.population]]\nname = "p"\nsize = 400\ncell = "IF_curr_exp"\n'
    )
    file.write('[[stimulus]]\nto = "m.p"\npoisson = { rate = 2000, weight = 0.08 }\n')
    file.write('[[probe]]\nof = "m.p"\nvariable = "v"\n')
OPTIONS = ("--pace", "off", "--keep", 0.02, "--no-default-snapshots")
ok(show("run", "m.toml", "--out", "disk/r", "--ticks", 64000, "--snapshot-at", 56000, *OPTIONS))
say(sh("du", "-sh", "disk/r").strip())
at = 56000 if CONTROL else 56100
forked = show("fork", "disk/r", "--at", at, "--out", "disk/f", "--ticks", 57000, *OPTIONS, t=60)
verdict(forked[0] != 0 and short(forked, 300))
