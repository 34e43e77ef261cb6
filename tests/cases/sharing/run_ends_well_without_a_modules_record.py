"""`run` ends with status 0 and "saved 9000 ticks", though no node has 4,096 ticks of one module, if another
run is queued.

A run with reserves loses both holders of a module, 0.4 s apart, 3 s before its end. The reserve carries on
without the module's record, and the run finishes. The command would recompute that record 10 s after the
loss. But the nodes are free once the run is over, and a queued `run --wait` takes them. The command prints
its usual summary, with no warning. `digest` and `export` then fail, and `verify` says that no good copy is
left.

Right: "the loss of both of its holders costs time, and no data. The `run` or `resume` command recomputes the
module" (recomputing.md), and `run` "returns once every tick is saved". Or the command fails, and names the
loss.

CONTROL=1 queues no other run.
"""

import time

from rigs.case import CONTROL, hit, need, verdict
from rigs.commands import ON_CLUSTER, my, short, spawn, text, wait
from rigs.shared_cluster import Cluster, members, model, notes, queued, until

c = Cluster("abcde")
# The input log avoids twins, so it takes c and one of each pair. It would halt if it had both d and e.
model(size=[26000, 100, 100, 100], pins={0: "de", 1: "ab", 2: "ab", 3: "ab"})
model("b.toml")
c.up()
a = spawn("run", "m.toml", "--out", "A", "--ticks", 9000, *ON_CLUSTER, out="A.out")
s = until("A", 200)
hit(not {"d", "e"} <= set(members(s)), "both holders keep the input log")
if not CONTROL:
    spawn("run", "b.toml", "--out", "B", "--ticks", 600000, *ON_CLUSTER, "--nodes", 3, "--wait", out="B.out")
    queued("B.out")
first, second = sorted("de", key=lambda n: n in members(s))
until("A", 5500)
c.destroy(first)
time.sleep(0.4)
c.destroy(second)
need(wait(a, 100) is not None, "the run does not end: " + notes("A.out"))
d = my("digest", "A")
evidence = f"run: status {a.returncode}, {notes('A.out')[-400:]} || digest: {short(d)}"
hit(d[0] != 0 or "recomputes" in text("A.out"), "the module's record was never lost")
verdict(a.returncode == 0 and d[0] != 0 and evidence, held=evidence)
