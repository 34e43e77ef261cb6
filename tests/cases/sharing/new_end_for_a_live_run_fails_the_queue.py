"""`resume --ticks N` of a live run, whose command has died, fails a command that waits with --wait.

The resume stops the run and starts it again towards the new end. In between the nodes call themselves free.
The waiter takes them, is refused ("another run is in progress") and ends with status 1. It is a race, so the
script tries 8 times.

Right: the waiter goes on waiting (sharing.md). CONTROL=1 resumes towards the same end.
"""

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, kill, spawn, wait
from rigs.shared_cluster import Cluster, last, model, queued, status, until

c = Cluster("abc")
c.up()
model()
command = spawn("run", "m.toml", "--out", "A", "--ticks", 600000, *ON_CLUSTER, out="A.out")
until("A", 1000)
waiter = spawn("run", "m.toml", "--out", "W", "--ticks", 500, "--wait", *ON_CLUSTER, out="W.out")
queued("W.out")
for attempt in range(1, 9):
    kill(command)
    saved = status("A")["saved_ticks"]
    command = spawn("resume", "A", "--ticks", 600000 + (0 if CONTROL else attempt), out="A.out")
    until("A", saved + 2000)
    need(command.poll() is None, last("A.out"))
    if wait(waiter, 1) is not None:
        verdict(f"at resume {attempt} the waiter ended with status {waiter.poll()}: {last('W.out')}")
verdict(None, held="the waiter still waits after 8 resumes")
