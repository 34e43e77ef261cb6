"""Commands that wait give two seats of their input log to dead nodes, and fail beside three sound idle ones.

Run A has five nodes. Nodes a and b die, one after the other, and A goes on. Five commands are then typed with
--wait, and say "a, b: no answer". When A is stopped they seat a and b, and end with "the input log needs two
of its three members". Each leaves an unfinished run and its folder. It was also seen for commands typed
before the deaths, and with a and b drained, retired and replaced. The seats go by measurements, so it need
not fail every time.

Right: all are served, on c, d and e. CONTROL=1 never starts a and b.
"""

from rigs.case import CONTROL, need, verdict
from rigs.commands import ON_CLUSTER, my, ok, poll, spawn, wait
from rigs.shared_cluster import Cluster, members, model, notes, queued, status, until

c = Cluster("abcde")
c.up(*("cde" if CONTROL else "abcde"))
words = "run", model(), *ON_CLUSTER
spawn(*words, "--out", "A", "--ticks", 600000, out="A.out")
until("A", 100)
for node in "" if CONTROL else "ab":
    c.down(node)
    need(
        poll(lambda: (s := status("A")) and node not in members(s) and my("verify", "A")[0] == 0, 60),
        notes("A.out"),
    )
waiters = {}
for name in "BDEFG":
    waiters[name] = spawn(*words, "--out", name, "--ticks", 200, "--wait", out=name + ".out")
    queued(name + ".out")
ok(my("stop", "A"))
verdict(
    *[f"{n}: {notes(n + '.out')[-150:]}" for n, p in waiters.items() if wait(p, 90) != 0],
    held="all were served",
)
