"""`verify` passes while a returned member is still catching up. The operator then switches the next machine
off, as the manual says, and the run halts.

Three nodes, and a paced run with a camera of 2.5 MB/s. n2, on a link of 16 Mbit/s, is restarted. Once
`verify` passes, n1 is switched off.

Right (failures.md: "Wait until `verify` passes before you switch another machine off"): the run saves on. A
`verify` that fails is right too.

CONTROL=1 gives n2 a fast link, and waits until it votes.
"""

import os
import signal
import threading
import time
from pathlib import Path

import numpy
from rigs.admitted import Wired, connect, status, tail, until, verified, within
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, my, short, spawn

Path("m.toml").write_text(
    '[[module]]\nname = "eye"\nnodes = ["n0", "n1"]\n[[module.population]]\nname = "on"\n'
    'size = 6400\ncell = "SpikeSourcePoisson"\n'
    '[[sensor]]\nname = "camera"\nto = "eye"\nkind = "rate"\nchannels = 6400\ndeadline = 30\ndelay = 60\n'
)
c = Wired(3)
c.up()
c.speed("n2", 1000 if CONTROL else int(os.environ.get("MBIT", 16)))
spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="run.out")
run = connect()
run.wait_until_running(60)


def film():
    for _ in range(17000):
        run.offer("camera", numpy.random.random(6400).astype("f4"))
        time.sleep(0.01)


threading.Thread(target=film, daemon=True).start()
until(2000)
c.down("n2", how=signal.SIGTERM)
time.sleep(5)
if os.environ.get("EMPTY"):
    c.empty("n2")
c.up("n2")
time.sleep(1)
check = verified(t=30)
say("verify:", short(check))
if check[0] == 1 and not CONTROL:
    verdict(held="held: verify fails")
if CONTROL:
    need(within(60, lambda: status().get("degraded") == []), "n2 does not catch up")
degraded = status().get("degraded")
c.down("n1", how=signal.SIGTERM)
say("degraded:", degraded)
time.sleep(3)
mark = run.saved()
goes_on = within(40, lambda: run.saved() > mark, 1)
say(tail("r/run.log", 4))
if not goes_on:
    say("digest:", short(my("digest", "r", t=30)))
    say("digest --without:", short(my("digest", "r", "--without", "n1", t=30)))
verdict(
    not goes_on and f"verify passed beside {degraded}; after n1 was switched off nothing was saved for 40 s"
)
