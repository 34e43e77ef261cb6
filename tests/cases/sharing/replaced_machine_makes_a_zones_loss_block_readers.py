"""After one machine has been replaced by the book, a finished run cannot be read while one of three zones is
away.

Three zones of two nodes. A run ends. One member of its input log is replaced as failures.md says: a new
machine is added in its zone, the old one is drained, stopped and taken out of the file, and `verify` passes
without a warning. Then another zone goes down. `digest`, `export` and the like refuse: "cannot tell whether
the run saved more ... that takes two members of the input log". Two whole copies of the log answer, in two
zones. This lasts for the run's life, so on a cluster that has ever replaced a machine it holds for every
older run that had a seat there.

Right: "With three zones, [a zone's loss is] the same as for one node" (promises.md), and "A run that has
ended can be read with one member away" (failures.md). Or `verify` warns of it beforehand, as it does for a
zone with two members.

CONTROL=1 adds the new machine, and keeps the old one.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, short, show
from rigs.shared_cluster import Cluster, members, model, status

c = Cluster("abcdef", zones=zip("abcdef", "xxyyzz"))
c.up()
model()
need(my("run", "m.toml", "--out", "A", "--ticks", 1000, *ON_CLUSTER)[0] == 0, "run")
before = my("digest", "A")
old, other, _ = members(status("A"))
c.zones["new"] = c.zones[old]
c.write([*c.names, "new"])
c.up("new")
need(my("cluster", "up", "cluster.toml")[0] == 0, "cluster up")
if not CONTROL:
    need(show("cluster", "drain", "cluster.toml", old)[0] == 0, "drain")
    c.destroy(old)
    need(c.retire(old)[0] == 0, "cluster up")
time.sleep(10)
need(poll(lambda: my("verify", "A")[0] == 0, 30, 1), "verify")
warned = "zone" in "".join(show("verify", "A")[1:])
zone = [n for n in c.names if c.zones[n] == c.zones[other]]
c.down(*zone)
time.sleep(8)
after = my("digest", "A")
verdict(
    after[:2] != before[:2]
    and not warned
    and f"{old} was replaced, zone {c.zones[other]} {zone} is down; digest: {short(after)}",
    held="digest: " + short(after),
)
