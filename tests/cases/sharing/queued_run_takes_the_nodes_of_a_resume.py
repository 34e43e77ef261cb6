"""A queued `run --wait` takes a halted run's nodes in the middle of that run's `resume --without`.

Run A has all four nodes. One member dies and another restarts, so A waits. `run B --wait` is queued. As
promises.md advises, the user ends A's command. `resume A --without GONE` makes the nodes leave A for a
moment, to set up its input log again. B finds them free, and starts. The resume fails with "node X refuses
the run: another run is in progress", and A is left unfinished and without nodes for as long as B runs. Or B
fails with that message, in spite of --wait.

Right: "A run keeps all its nodes until it ends, also while it is halted" (sharing.md). A finishes, and then
B.

It is a race, so there are up to four tries. CONTROL=1 queues B only once the resume is under way.
"""

import shutil
import time

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, poll, spawn, text, wait
from rigs.shared_cluster import Cluster, last, members, model, queued, until

c = Cluster("abcd")
model()
for i in range(1 if CONTROL else 4):
    A, B, R = f"A{i}", f"B{i}", f"R{i}"
    c.up()
    a = spawn("run", "m.toml", "--out", A, "--ticks", 6000, *ON_CLUSTER, "--nodes", 4, out=A + ".out")
    gone, restarted, _ = members(until(A, 500))
    c.down(gone, restarted)
    c.up(restarted)
    kill(a)
    time.sleep(2)

    def queue():
        p = spawn(
            "run", "m.toml", "--out", B, "--ticks", 2000, *ON_CLUSTER, "--nodes", 3, "--wait", out=B + ".out"
        )
        queued(B + ".out")
        return p

    b = None if CONTROL else queue()
    r = spawn("resume", A, "--without", gone, "--wait", out=R + ".out")
    if CONTROL:
        need(poll(lambda: "tick " in text(R + ".out"), 30), text(R + ".out"))
        b = queue()
    ends = wait(r, 20), wait(b, 10)
    if "refuses the run" in text(R + ".out") + text(B + ".out"):
        verdict(
            f"try {i + 1}: resume --wait: status {ends[0]}, {last(R + '.out')}; run --wait: status "
            f"{ends[1]}, {last(B + '.out')}"
        )
    kill(r)
    kill(b)
    c.down()
    shutil.rmtree("data")
verdict(None, held=f"no node refused either run; the last statuses were {ends}")
