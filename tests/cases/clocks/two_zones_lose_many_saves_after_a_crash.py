"""With two zones, a zone's loss just after a crash of the third member takes back many saves, and the resume
gives other spikes for them.

What happens: each zone has three nodes. The input log's one member in the other zone crashes, and keeps its
disk. The rest of that zone is sound, and stores every tick. 0.5 s later the zone with two members is lost
with its disks. `stop` gives up over 500 saved ticks, which a reader has had. After `resume` the record has
other spikes in them. What is right: "A tick is saved only once the third member has the samples that it
follows from ... So the loss can take back only the ticks of the very last save, and a resume computes those
again, to the bit" (zones.md).

CONTROL=1: no crash.
"""

import re
import shutil
import time
from pathlib import Path

from rigs.case import CONTROL, PROGRAM, need, verdict
from rigs.clocks import Cluster, model
from rigs.commands import poll

c = Cluster(6, zones=["a", "b"] * 3)
model(deadline=15, delay=30)
text = Path("m.toml").read_text()
Path("m.toml").write_text(
    text.replace("gain = 0.0001", "gain = 0.1").replace("i_offset = 5.0", "i_offset = 1.0")
)
cmd = c.begin()
robot = c.robot(do="samples", period=97)
reader = c.start(PROGRAM, "export", "R", "spikes", "--follow", out="seen.csv", err="seen.err")
time.sleep(2)
st = need(c.until(lambda st: not st["degraded"], 30), "the run is not healthy")
need(poll(lambda: c.my("verify", "R")[0] == 0, 30), "verify fails")
need(poll(lambda: Path("seen.csv").read_text().count("\n") > 1000, 30), "the reader gets nothing")
members = c.role("input_log")
third = next(m for m in members if sum(c.zone[x] == c.zone[m] for x in members) == 1)
lost = [n for n in c.names if c.zone[n] != c.zone[third]]
if not CONTROL:
    c.down(third)
time.sleep(0.55)
c.down(*lost)
robot.process.kill()
cmd.kill()
time.sleep(1)
reader.kill()
reader.wait()
seen = Path("seen.csv").read_text().split("\n")[1:-1]
last = int(seen[-1].split(",")[0])
seen = {row for row in seen if int(row.split(",")[0]) < last}
for n in lost:
    shutil.rmtree("data/" + n)
c.up(*lost, *[third] * (not CONTROL))
stop = c.my("stop", "R")
need(stop[0] == 0, stop)
mark = int(re.search(r"saved tick (\d+)", stop[2])[1])
resumed = c.my("resume", "R", "--ticks", max(last, mark) + 1000)
need(resumed[0] == 0, resumed)
now = {",".join(row.values()) for row in c.table("spikes", "--to", last)}
said = "; ".join(stop[2].splitlines())
verdict(
    f"a reader had the record up to tick {last}; stop said {said!r}; after the resume "
    f"{len(seen - now)} of its spikes are gone, and {len(now - seen)} others are there"
    if seen != now
    else "",
    held=f"held: the {len(seen)} spikes before tick {last} are the same; stop said {said!r}",
)
