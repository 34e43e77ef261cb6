"""With two zones, a third member that cannot reach two nodes without a seat makes the lead go to and fro for
as long as the cut lasts. Each time that member "is back", and nothing is saved until it is blamed again, 2 s
later.

Right: it "loses its modules until the link is back" (controller.md). CONTROL=1 cuts one link only.
"""

import time
from pathlib import Path

from rigs.case import CONTROL, PROGRAM, hit, need, verdict
from rigs.core import model
from rigs.network import Net

c = Net(5, exclusive=True)
c.zone = dict(zip(c.names, "aabaa"))
c.write()
model(mods=4, homes=[[node, "n2"] for node in c.names if node != "n2"], sensor=False)
c.up()
time.sleep(0.5)
words = ("run", "m.toml", "--out", "R", "--ticks", 10**7, "--cluster", "cluster.toml")
c.start(PROGRAM, *words, "--copies", 1, "--pace", "off", out="cmd.log")
need(c.saved_past(200), "no start")
if c.role(c.status(), "input_leader") == ["n2"]:
    c.tell("n2", 19)
    need(c.until(lambda st: c.role(st, "input_leader") not in ([], ["n2"])), "no other leader")
    c.tell("n2", 18)
    time.sleep(5)
need(not c.verified(), "verify does not pass")
Path("R/run.log").touch()
set_up = len(Path("R/run.log").read_text())
now = c.status()
hit(c.role(now, "input_leader") != ["n2"], "n2 leads")
seatless = [node["name"] for node in now["nodes"] if not any("input" in role for role in node["roles"])]
hit(len(seatless) == 2 and "n2" not in seatless, "n2 has no seat")
c.cut(["n2"], seatless[: 2 - CONTROL])
need(c.until(lambda st: "cannot reach" in str(st["degraded"]), 30), "the link was not blamed")
time.sleep(25)
log = Path("R/run.log").read_text()[set_up:]
hit("too slow" not in log, "a node was taken for slow")
returns = log.count("is back")
verdict(returns >= 3 and f"a node came back {returns} times while its links were cut: {log}", held=log)
