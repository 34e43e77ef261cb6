"""In a paced run whose samples outrun one member's link, that member never votes again after a restart, and
the next failure halts the log.

A camera sends 2.5 MB/s, and the member n2 has 16 Mbit/s. n3 is an idle spare on a fast link. n2 is restarted,
and a minute later n1 dies.

Right: n2 catches up or its seat moves, and the run saves on. CONTROL=1 leaves the link fast. It takes root,
for network namespaces.
"""

import os
import threading
import time
from pathlib import Path

import numpy
from rigs.admitted import Wired, brief, connect, status, tail, until, with_role, within
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, my, short, spawn

Path("m.toml").write_text(
    '[[module]]\nname = "eye"\nnodes = ["n0", "n1"]\n[[module.population]]\nname = "on"\n'
    'size = 6400\ncell = "SpikeSourcePoisson"\n'
    '[[sensor]]\nname = "camera"\nto = "eye"\nkind = "rate"\nchannels = 6400\ndeadline = 30\ndelay = 60\n'
)
c = Wired(4, "exclusive = true\n")
c.up("n0", "n1", "n2")
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="run.out")
run = connect()
run.wait_until_running(60)
c.up("n3")


def film():
    for _ in range(17000):
        run.offer("camera", numpy.random.random(6400).astype("f4"))
        time.sleep(0.01)


threading.Thread(target=film, daemon=True).start()
until(4000)
need(with_role("input_log") == ["n0", "n1", "n2"], "other members")
if not CONTROL:
    c.speed("n2", int(os.environ.get("MBIT", 16)))
c.down("n2")
c.up("n2")
time.sleep(60)
s = status()
members = with_role("input_log")
say("members:", members, brief(s))
check = my("verify", "r", t=20)
say("verify:", short(check))
c.down("n1")
time.sleep(3)
mark = run.saved()
goes_on = within(25, lambda: run.saved() > mark + 100, 1)
say(tail("run.out", 4))
verdict(
    not goes_on
    and f"60 s after n2's restart the members were {members}, with degraded = {s.get('degraded')} "
    f"and verify ended with {check[0]}; after n1 died nothing was saved for 25 s"
)
