"""With two zones and --copies 1, one cut link between the followers stops a paced run twice. The third member
first passes for slow, "is back" 10 s later with the link still cut, and saving then stands for 2 s more.

Right: "One that waited for the link may have passed for slow, and must not get its modules back meanwhile"
(broken_links.cpp), or the other end is blamed at once.
CONTROL=1: no cut.
"""

import time
from pathlib import Path

from rigs.case import CONTROL, PROGRAM, hit, need, verdict
from rigs.core import model
from rigs.network import Net

c = Net(3, exclusive=True)
c.zone = dict(zip(c.names, "aab"))
c.write()
model(homes=[["n0", "n2"], ["n1", "n2"], ["n1", "n2"]], deadline=60, delay=250)
c.up()
time.sleep(0.5)
words = ("run", "m.toml", "--out", "R", "--ticks", 10**7, "--cluster", "cluster.toml", "--copies", 1)
c.start(PROGRAM, *words, out="cmd.log")
need(c.saved_past(200), "no start")
if c.role(c.status(), "input_leader") == ["n2"]:
    c.tell("n2", 19)
    need(c.until(lambda st: c.role(st, "input_leader") not in ([], ["n2"])), "no other leader")
    c.tell("n2", 18)
    time.sleep(5)
need(not c.verified(), "verify does not pass")
Path("R/run.log").touch()
set_up = len(Path("R/run.log").read_text())
leader = c.role(c.status(), "input_leader")
hit(leader in (["n0"], ["n1"]), "n2 leads")
if not CONTROL:
    c.cut(["n2"], list({"n0", "n1"} - set(leader)))
time.sleep(25)
log = Path("R/run.log").read_text()[set_up:]
hit(CONTROL or "n2 failed: too slow" in log, "n2 did not pass for slow")
verdict("cannot reach" in log.partition("n2 is back")[2] and log, held=log or "nothing happened")
