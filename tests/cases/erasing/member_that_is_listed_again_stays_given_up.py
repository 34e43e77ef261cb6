"""A retired member that is listed again stays given up for the nodes that restarted meanwhile. One old disk
then costs saved ticks and accepted samples, although that member has them all.

c dies, and is retired as clusters.md says: it is taken out of the cluster file, and the others restart with
that, one at a time. c is repaired, listed again and given to `cluster up` ("Listing it again undoes that"),
and `verify` passes. Later a pauses, and b and c save on. c is off for a while,
and b is restored from a fresh backup: the one lost disk. a and b elect without c. There is only one cluster
file, and no `--without`.

Right: "a restarted member votes only once both others have answered". The control does not retire c.
"""

import signal

from rigs.added_member import await_verify, back_up, cluster, restore_beside_a_paused_member
from rigs.case import CONTROL, need
from rigs.commands import ON_CLUSTER, show, spawn
from rigs.shared_cluster import model, until


def goes_on(ticks):
    return until("r", until("r", 1)["saved_ticks"] + ticks)["saved_ticks"]


cluster.up()
model(mods=2, sensor=True)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 600000, "--rover", *ON_CLUSTER, out="run.out")
until("r", 500)
cluster.down("c")
if not CONTROL:
    need(cluster.retire("c")[0] == 0, "retiring c")
    for name in "ab":
        cluster.down(name, how=signal.SIGTERM)
        cluster.up(name)
        goes_on(1000)
    cluster.write("abc")
cluster.up("c")
need(show("cluster", "up", "cluster.toml")[0] == 0, "putting c back in service")
await_verify()
back_up("b")
restore_beside_a_paused_member("b", "a", command, third="c")
