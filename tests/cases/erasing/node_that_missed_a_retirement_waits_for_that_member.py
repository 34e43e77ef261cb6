"""A node that was off while a member was retired goes on waiting for that one, until the next `cluster up`.

d has replaced a, and the run is stopped. d dies for good, and is replaced by e while c is off. c starts
again, with the present file.

Right: "A node is retired once `cluster up` has found it unlisted and silent" (clusters.md), so the run
resumes. The control types `cluster up` once more.
"""

from rigs.added_member import cluster, start_and_replace_a
from rigs.case import CONTROL, need, verdict
from rigs.commands import my, ok, short, show, wait
from rigs.shared_cluster import status

command = start_and_replace_a()
ok(my("stop", "r"))
wait(command, 20)
end = status("r")["saved_ticks"] + 500
cluster.down("c", "d")
cluster.write("bce")
cluster.up("e")
need("retired" in show("cluster", "up", "cluster.toml")[2], "retiring d")
cluster.up("c")
if CONTROL:
    ok(show("cluster", "up", "cluster.toml"))
resumed = show("resume", "r", "--ticks", end)
verdict(resumed[0] != 0 and short(resumed))
