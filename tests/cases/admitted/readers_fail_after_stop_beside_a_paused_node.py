"""A local run's command is killed while one node is paused. `stop` succeeds, and readers then fail.

Right (failures.md: "A run that has ended can be read with one member away"): `digest` gives the record.
CONTROL=1 kills that node in place of pausing it.
"""

import signal
import time

from rigs.admitted import STOP, model, status, until, within
from rigs.case import CONTROL, need, say, verdict
from rigs.commands import kill, mine, my, ok, short, spawn, tell

model(sensor=False)
command = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, "--threads", 1)
until(500)
pid = status()["nodes"][2]["pid"]
need(pid in set(mine()), "no node")
if not CONTROL:
    tell([pid], STOP)
kill(command)
if CONTROL:
    tell([pid], signal.SIGKILL)
time.sleep(2)
stop = my("stop", "r")
say("stop:", short(stop))
ok(stop)
say("digest at once:", short(my("digest", "r", t=80)))
within(70, lambda: set(mine()) <= {pid}, 0.5)
say("nodes left:", len(list(mine())))
read = my("digest", "r", t=80)
verdict(read[0] != 0 and "stop ended with 0, and digest then: " + short(read))
