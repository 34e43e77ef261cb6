"""After a dead machine has been replaced by the book, a healthy node cannot be drained: "the copying ...
stands still".

Six nodes, and a finished run on four. One of its members dies for good, and is replaced as failures.md says:
a new machine is added, the dead one is taken out of the file, `cluster up`, and `cluster runs` says "two good
copies". Then the run's fourth node is drained. Its data is copied within seconds, but the command waits 60 s
and is refused: "the copying of run ... stands still; see the nodes' logs". The logs say nothing. Every later
try ends alike.

Right: the drain returns, since none of the documented reasons for a refusal holds (sharing.md).

CONTROL=1 restarts the nodes with the new file before the drain.
"""

import signal

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, poll, short, show
from rigs.shared_cluster import Cluster, members, model, runs, status

c = Cluster("abcdef")
c.up()
model(pins={0: "ab", 1: "cd"})
need(my("run", "m.toml", "--out", "A", "--ticks", 1000, *ON_CLUSTER, "--nodes", 4)[0] == 0, "run")
need(
    my("run", "m.toml", "--out", "B", "--ticks", 100, *ON_CLUSTER, "--nodes", 4)[0] == 0, "second run"
)  # the nodes leave A
need(my("delete", "B", "--yes")[0] == 0, "delete")
seats = members(status("A"))
dead, fourth = seats[0], next(n for n in "abcd" if n not in seats)
c.destroy(dead)
c.write([*c.names, "new"])
c.up("new")
my("cluster", "up", "cluster.toml")
need(c.retire(dead)[0] == 0, "cluster up")
need(poll(lambda: all(r["two_copies"] for r in runs()), 40, 1), "the repair")
show("verify", "A")
if CONTROL:
    c.down(*c.names, how=signal.SIGTERM)
    c.up()
r = my("cluster", "drain", "cluster.toml", fourth, t=100)
verdict(r[0] != 0 and f"{dead} was replaced; drain of {fourth}: {short(r)}", held=short(r))
