"""A halted run that has lost a machine cannot be resumed while any `run --wait` is queued: the two wait for
ever.

Five nodes. Run A has three. The power is cut, and one of A's machines does not come back. Somebody queues
`run B --wait`, which needs three nodes and finds two. `resume A --without GONE --wait` needs one of those two
idle nodes, and is told that B "is waiting, and came first". B waits for A's nodes, which A keeps while it is
halted. Nothing runs, and neither command ever ends. Without --wait the resume fails, and advises --wait.

Right: "`resume` needs the nodes that hold its run, and takes idle ones in place of those that are gone"
(sharing.md). A goes on, and B after it. A refusal that ends the deadlock and does not advise --wait is
accepted too.

CONTROL=1 queues B only once the resume is under way.
"""

import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, poll, spawn, text, wait
from rigs.shared_cluster import Cluster, last, members, model, notes, queued, until

c = Cluster("abcde")
c.up()
model()
a = spawn("run", "m.toml", "--out", "A", "--ticks", 8000, *ON_CLUSTER, "--nodes", 3, out="A.out")
gone = members(until("A", 500))[0]
kill(a)
c.down()
c.up(*[n for n in c.names if n != gone])
time.sleep(2)


def queue():
    p = spawn("run", "m.toml", "--out", "B", "--ticks", 500, *ON_CLUSTER, "--wait", out="B.out")
    queued("B.out")
    return p


b = None if CONTROL else queue()
r = spawn("resume", "A", "--without", gone, "--wait", out="R.out")
if CONTROL:
    need(poll(lambda: "tick " in text("R.out"), 30), text("R.out"))
    b = queue()
if wait(r, 60) is None and b.poll() is None and "tick " not in text("R.out") + text("B.out"):
    verdict(f"after 60 s nothing runs. resume: {notes('R.out')} || run: {notes('B.out')}")
verdict(None, held=f"resume: status {r.poll()}, {last('R.out')}; run: status {wait(b, 30)}, {last('B.out')}")
