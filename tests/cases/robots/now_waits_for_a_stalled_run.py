"""now() blocks for as long as the nodes are silent, though it has given values before and holds newer ones.

A robot reads an actuator of 1,024 channels, does something else until its stream is full, and then the nodes
stall. A loop that waits for them cannot stop the robot.

Right: "It waits for the first value, but not for a run that is late. It then gives the newest value that
there is" (robots.md).
"""

import signal
import time

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, until


def case():
    model = myelin.Model()
    cells = model.module("spine").population(
        "cells", 1024, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)}
    )
    model.actuator("muscles", cells, channels=1024, tau=30)
    cluster = Cluster()
    cluster.run(model, "run", 10**6)
    robot = myelin.connect("run")
    muscles = robot.actuator("muscles")
    until(lambda: muscles.now()[0] > 500, "commands come")
    last = muscles.now()[0]
    if not CONTROL:
        until(lambda: robot.saved() > last + 1100, "the run has gone on")
    cluster.signal(signal.SIGSTOP)
    time.sleep(0.1)
    try:
        return False, f"now() gave tick {last}, and in the stall {muscles.now(timeout=30)[0]}"
    except TimeoutError:
        return True, f"now() gave tick {last}, and in the stall nothing within 30 s"


conclude(case)
