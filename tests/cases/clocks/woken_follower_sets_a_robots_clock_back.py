"""A follower that wakes from a suspend sets the clock of a robot back by seconds.

What happens: a robot is cut from the input log's leader, and so goes by the followers' readings. One follower
is suspended. It answers the status requests that have waited before it notices the suspend, with its old
clock. The robot believes it: `tick()` goes back by most of the suspend's length, until the next reading.
The robot's machine, the leader and the other follower were awake all the time.

What is right: `tick()` does not go back, and a follower that wakes "forgets the time" (samples.md).

CONTROL=1: the follower is only paused, and its clock goes on. It needs root, for network namespaces.
"""

import json
import os
import sys
import time
from pathlib import Path

from rigs.case import CONTROL, need, verdict
from rigs.clocks import Cluster, model
from rigs.commands import poll
from rigs.skew import Skew

ROBOT = """
import json, os, time
import myelin
run = myelin.connect("R")
run.wait_until_running(60)
open("ready", "w").close()
last, back = run.tick(), []
while not os.path.exists("end"):
    tick = run.tick()
    if tick < last - 100:
        back.append([last, tick])
    last = tick
    time.sleep(0.001)
with open("back.json", "w") as file:
    json.dump(back, file)
os._exit(0)
"""

c = Cluster(3, cuts=True)
model(deadline=100, delay=250)
clocks = {n: Skew(c, n) for n in c.names}
c.begin("--stay")
need(c.saved_past(1000), "the run saves")
robot = c.start(sys.executable, "-c", ROBOT, h="bot", out="robot.log")
need(poll(lambda: os.path.exists("ready"), 60), "the robot starts")
leader = c.leader()
c.cut(["bot"], leader)
time.sleep(4)
for follower in [n for n in c.names if n not in leader] * 2:
    c.pause(follower)
    time.sleep(0.01)
    began = time.monotonic()
    time.sleep(1.2)
    if not CONTROL:
        clocks[follower].set(step=began - time.monotonic())
    c.wake(follower)
    time.sleep(1.5)
Path("end").touch()
need(robot.wait(60) == 0, Path("robot.log").read_text())
back = json.loads(Path("back.json").read_text())
verdict(back and "tick() went back from " + ", ".join(f"{a} to {b}" for a, b in back))
