"""A fork of a gathered copy, made on the cluster, got the chunks of the original's other history.

HOW=backup: the cluster is set back to a backup of tick 1,000 and resumed. HOW=without: `stop --without` gives ticks up.
CONTROL=1 deletes the original before the fork.
"""

import os
import shutil
import signal

from rigs.case import CONTROL, say, verdict
from rigs.commands import ON_CLUSTER, my, ok, show
from rigs.shared_cluster import Cluster, model

HOW = os.environ.get("HOW", "backup")
c = Cluster("abc")
c.up()
model(mods=2, sensor=True)
ok(my("run", "m.toml", "--out", "r", "--ticks", 1000, "--rover", *ON_CLUSTER))
c.down(how=signal.SIGTERM)
for f in ("data", "r"):
    shutil.copytree(f, "backup/" + f)
c.up()
ok(my("resume", "r", "--ticks", 13000))
ok(show("gather", "r", "--out", "g"))
c.down(how=signal.SIGTERM)
if HOW == "backup":
    for f in ("data", "r"):
        shutil.rmtree(f)
        os.rename("backup/" + f, f)
    c.up()
else:
    shutil.rmtree("data")
    os.mkdir("data")
    os.rename("backup/data/a", "data/a")
    c.write("ade")
    c.up()
    ok(show("stop", "r", "--without", "b", "--without", "c"))
ok(show("resume", "r", "--ticks", 13000))
if CONTROL:
    ok(show("delete", "r", "--yes"))
made = show("fork", "g", "--at", 13000, "--out", "f", "--ticks", 13500, "--pace", "off", *ON_CLUSTER)
rows = {r: my("export", r, "spikes", "--to", 13000) for r in ("g", "f") + ("r",) * (not CONTROL)}
for r in rows:
    say(
        r,
        rows[r][0],
        len(rows[r][1]),
        rows[r][2][-200:],
        my("digest", r, "--to", 8192)[1][-100:],
        my("digest", r, "--to", 13000)[1][-100:],
    )
show("verify", "f")
show("cluster", "runs", "cluster.toml")
show("replay", "f", "--out", "again")
g, f = (set(rows[r][1].splitlines()) for r in "gf")
verdict(
    made[0] == 0
    and g != f
    and f"fork exits 0; export (status {rows['f'][0]}) has {len(g & f)} of its parent's {len(g)} spikes and {len(f - g)} others"
)
