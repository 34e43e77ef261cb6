"""`resume --ticks MORE` stops a live run, and only then finds that it may not resume it. (Rig: cases/core.)

One of three machines is down and the run goes on, as promised. Its command has been killed. To move the end,
Supervisor::steer (launch/supervisor.cpp) stops the run at once, and seconds later refuses: "a resume takes
all three members". The experiment is over.

Right: a refused `resume` leaves the run going (C5, C10), or it succeeds. CONTROL=1: all machines are up.
"""

from rigs.case import CONTROL, need, say, verdict
from rigs.commands import ON_CLUSTER, kill, ok, spawn, wait
from rigs.core import Cluster, brief, model, status, tail, until, verified

c = Cluster(3)
model()
c.up()
c.listening()
cmd = spawn("run", "m.toml", "--out", "r", "--ticks", 10**6, *ON_CLUSTER, out="cmd.log")
need(until(500), "no start")
ok(verified())
kill(cmd)
if not CONTROL:
    c.down("n2")
need(until(status()["saved_ticks"] + 3000), "it does not go on without one machine")
cmd = spawn("resume", "r", "--ticks", 2 * 10**6, out="resume.log")
rc = wait(cmd, 40)
print(rc, tail("resume.log", 4))
s = status()
say(brief(s))
went_on = until((s.get("saved_ticks") or 0) + 1000, 20)
verdict(
    not went_on
    and f"resume ended with {rc}, and the run that was live is {s.get('phase')} at tick "
    f"{s.get('saved_ticks')}"
)
