"""`node --data link/../data` uses another folder than the one that this path names, and so starts as an empty
disk.

The nodes' data is in disk/data, and `link` leads to disk/sub. The nodes are restarted with `--data
link/../data/NAME`, which every other program resolves to the same folders.

Right: the stored run is read, or the node refuses the path. CONTROL=1 restarts them with
`disk/sub/../data/NAME`.
"""

import os
import signal

from rigs.admitted import Cluster, model, within
from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, short, spawn

model(sensor=False)
c = Cluster(3)
os.makedirs("disk/sub")
os.symlink("disk/sub", "link")


def up(folder):
    for n in c.names:
        c.p[n] = spawn("node", *ON_CLUSTER, "--name", n, "--data", f"{folder}/{n}", out=n + ".log")
    need(within(30, lambda: all(c.listens(n) or c.p[n].poll() is not None for n in c.names)), "no nodes")


up("disk/data")
ok(my("run", "m.toml", "--out", "r", "--ticks", 500, "--pace", "off", *ON_CLUSTER))
before = ok(my("digest", "r"))
c.down(how=signal.SIGTERM)
path = "disk/sub/../data" if CONTROL else "link/../data"
need(os.path.samefile(path, "disk/data"), "the link")
up(path)
if all(p.poll() == 2 for p in c.p.values()):
    verdict(held="held: the nodes refuse the path")
read = my("digest", "r")
verdict(
    (read[1] != before or os.path.exists("data"))
    and f"the nodes made new folders in ./data ({os.path.exists('data')}), and digest: {short(read)}"
)
