"""A paced robot that cannot reach the input log's leader never corrects its clock again.

What happens: the robot's link to the leader is down. It reaches both other members, which have the run's
clock and tell it 40 times a second. Its machine is then suspended for 2 s (its monotonic clock stands still,
as Linux's does). From then on, for as long as the cut lasts, tick() is 2,000 ticks behind the run and even
behind saved(), now() gives commands that are 2 s old as the newest that are due, and every sample is late.
HOW=drift takes no suspend: the robot's clock is merely slow, and the error grows without bound.

What is right: "A connection estimates the run's clock from round trips", now() gives "the newest tick that is
due by the run's clock" (robots.md), and "Cut off from the leader alone, it starts, and its punctual samples
are accepted" (every-change.md).

CONTROL=1 cuts the robot from a follower instead. It needs root, for network namespaces.
"""

import json
import os
import signal
import sys
import time
from pathlib import Path

from rigs.case import CONTROL, hit, need, verdict
from rigs.clocks import Cluster, model
from rigs.skew import Skew

ROBOT = """
import json, os, time, warnings
import myelin
warnings.simplefilter("ignore")
run = myelin.connect("R")
run.wait_until_running()
arm = run.actuator("arm")
open("ready", "w").close()
while not os.path.exists("look"):
    arm.now(10)
    time.sleep(0.01)
seen = []
for _ in range(10):
    saved = run.saved()
    tick = run.tick()
    answer = run.send("touch", tick, [1]).result(10)
    seen.append([saved, tick, arm.now(10)[0], answer])
    time.sleep(0.2)
json.dump(seen, open("seen.json", "w"))
"""

c = Cluster(3, cuts=True)
model(deadline=100, delay=250)
clock = Skew(c, "bot")
c.begin("--stay")
for _ in range(5):  # on a busy machine the leader may change by itself
    for name in ("ready", "look", "seen.json"):
        Path(name).unlink(missing_ok=True)
    robot = c.start(sys.executable, "-c", ROBOT, h="bot", out="robot.log")
    while not os.path.exists("ready"):
        need(robot.poll() is None, Path("robot.log").read_text())
        time.sleep(0.05)
    leader = c.role("input_leader")
    cut = c.cut(["bot"], [n for n in c.names if ([n] == leader) != CONTROL][:1])
    time.sleep(1)
    if os.environ.get("HOW") == "drift":
        clock.set(ppm=-50_000)  # 500 times a poor crystal's, to be quick
        time.sleep(20)
        clock.set(ppm=0)
    else:
        robot.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        time.sleep(2)
        clock.set(step=began - time.monotonic())
        robot.send_signal(signal.SIGCONT)
    time.sleep(5)
    open("look", "w").close()
    need(robot.wait(120) == 0, Path("robot.log").read_text())
    if c.role("input_leader") == leader:
        break
    c.heal(cut)
else:
    hit(False, "the leader keeps changing")
seen = json.loads(Path("seen.json").read_text())
text = f"5 s and more afterwards, [saved(), then tick(), now(), receipt] = {seen[0]} ... {seen[-1]}"
verdict(text if all(tick < saved - 500 for saved, tick, _, _ in seen) else "", held="held: " + text)
