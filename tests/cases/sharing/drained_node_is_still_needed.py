"""A drain returns while stored runs still need the node: after it is stopped they cannot be resumed, and
after two, not read.

Six nodes, and a finished run on three. One of these is drained and stopped, as for a repair, so it stays in
the cluster file. `resume` refuses: "that takes all three members of the input log". A second is drained,
which is allowed, and stopped. Now `digest`, `export` and `verify` fail too, and tell the user to bring both
back or to give up "what only they have", with the warning that a run may lose only one disk. No fault has
happened.

Right: a drain "returns once the node holds nothing that a run needs. Then stop it", and it is refused if "too
many nodes are down to tell where a stored run ends" (sharing.md). Either the run stays usable, or the drain
is refused.

CONTROL=1 drains both, and leaves them running.
"""

import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, short, show
from rigs.shared_cluster import Cluster, members, model, status

c = Cluster("abcdef")
c.up()
model()
need(my("run", "m.toml", "--out", "A", "--ticks", 1000, *ON_CLUSTER, "--nodes", 3)[0] == 0, "run")
before = my("digest", "A")
drained = []
for n in members(status("A"))[:2]:
    if show("cluster", "drain", "cluster.toml", n)[0] != 0:
        break
    drained.append(n)
    if not CONTROL:
        c.down(n, how=signal.SIGTERM)
after = my("digest", "A")
resumed = my("resume", "A", "--ticks", 1500)
evidence = f"drained {drained}; digest: {short(after, 330)} || resume: {short(resumed, 500)}"
verdict((after[:2] != before[:2] or resumed[0] != 0) and evidence, held=evidence)
