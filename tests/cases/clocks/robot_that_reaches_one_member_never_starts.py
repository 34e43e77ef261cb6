"""A paced robot that reaches one member of the input log waits in ticks() for good, without an error.

What happens: the robot is cut from the leader, and one of the two followers has died (HOW=links: the robot is
cut from that one too). The run goes on. The robot has the clock from the remaining member, its samples are
accepted and it gets actuator values. But wait_until_running() is never true, and `for tick in run.ticks()`,
the guide's loop, yields nothing and raises nothing. So the experiment runs with its loop open.

What is right: ticks() "yields each tick of a paced run as it begins" (python.md), and "Cut off from the
leader alone, it starts" (every-change.md). An error would do. This is what is left of 18.3.

CONTROL=1: the robot is cut from the leader, and both followers are there. It needs root, for namespaces.
"""

import json
import os
import sys
import time
from pathlib import Path

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model

ROBOT = """
import json, os, threading, time
import myelin
run = myelin.connect("R")
seen = {"receipt": run.send("touch", run.tick() + 100, [1]).result(20), "ticks": 0, "error": None}
arm = run.actuator("arm")
seen["from"] = arm.now(20)[0]
def loop():
    try:
        for tick in run.ticks():
            seen["ticks"] += 1
    except myelin.RunError as error:
        seen["error"] = str(error)
threading.Thread(target=loop, daemon=True).start()
while not (seen["ticks"] or seen["error"]) and arm.now(20)[0] < seen["from"] + 70_000:
    time.sleep(0.1)
seen["to"] = arm.now(20)[0]
with open("seen.json", "w") as file:
    json.dump(seen, file)
os._exit(0)
"""

c = Cluster(3, cuts=True)
model(deadline=100, delay=250)
c.begin("--stay")
need(c.saved_past(1000), "the run saves")
gone = [n for n in c.names if n not in c.role("input_leader")][:1]
by_links = os.environ.get("HOW") == "links"
if not CONTROL:
    c.cut(["bot"], gone) if by_links else c.down(*gone)
time.sleep(3)
leader = c.leader()
c.cut(["bot"], leader)
robot = c.start(sys.executable, "-c", ROBOT, h="bot", out="robot.log")
need(robot.wait(300) == 0, Path("robot.log").read_text())
seen = json.loads(Path("seen.json").read_text())
text = (
    f"a sample was {seen['receipt']}, and while now() went from tick {seen['from']} to {seen['to']}, "
    f"ticks() yielded {seen['ticks']} ticks and raised {seen['error']}"
)
verdict("" if seen["ticks"] or seen["error"] else text, held="held: " + text)
