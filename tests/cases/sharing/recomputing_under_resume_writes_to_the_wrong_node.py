"""Under `resume`, a recomputed module is sent to the wrong node, so the run waits for ever.

Seven nodes. A run has a to e, and is resumed for more ticks. f, which has nothing to do with it, is down.
Both holders of one module are lost for good. The run takes g as a spare, and the command recomputes the
module for g, but sends it to f: "cannot recompute module m0: node f: no connection". After three tries it
gives up, and the run stands still.

Right: "the loss of both of its holders costs time, and no data. The `run` or `resume` command recomputes the
module on its own machine, and the run goes on" (recomputing.md).

CONTROL=1 has g down in place of f, so that the two orders agree.
"""

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, my, spawn, wait
from rigs.shared_cluster import Cluster, holders, members, model, notes, status, until

c = Cluster("abcdefg")
c.up()
model(pins={0: "de", 1: "ab", 2: "bc", 3: "ac"})
A = "A"
need(my("run", "m.toml", "--out", A, "--ticks", 100, *ON_CLUSTER, "--nodes", 5)[0] == 0, "run")
c.down("g" if CONTROL else "f")
p = spawn("resume", A, "--ticks", 8000, out="A.out")
s = until(A, 1500)
lost = min((holders(s, f"m{i}") for i in range(4)), key=lambda pair: len(set(pair) & set(members(s))))
hit(len(lost) == 2 and len(set(lost) & set(members(s))) < 2, "each module is on two members")
c.destroy(*lost)
rc = wait(p, 80)
evidence = f"resume: status {rc}, saved {status(A).get('saved_ticks')} of 8000; {notes('A.out')[-600:]}"
verdict(rc != 0 and evidence, held=evidence)
