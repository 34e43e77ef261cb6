"""A stream that is opened for a later tick makes the connection's other values of that actuator 20 to 50 ms
late.

A robot steers by `actuator.now()`. It also opens `run.actuator(name, start=LATER)`, to record a later trial.
Until that tick comes, now() gives values that are about 25 ms old, and at times over 50, though the run is on
time and a second connection has the due value at the same moment. Nothing warns, and `report` shows no late
tick.

Right: now() gives "the newest tick that is due" (robots.md), whatever other streams the connection has.
"""

import time

import myelin
import numpy as np
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster


def case():
    model = myelin.Model()
    cells = model.module("spine").population(
        "cells", 64, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)}
    )
    model.sensor("touch", cells, channels=2, gain=2, deadline=5, delay=20)
    model.actuator("muscles", cells, channels=2, tau=30)
    Cluster().run(model, "run", 10**6)
    with myelin.connect("run") as robot, myelin.connect("run") as witness:
        muscles, same = robot.actuator("muscles"), witness.actuator("muscles")
        muscles.now(), same.now()
        time.sleep(0.2)
        medians, most = [], 0
        for _ in range(16):  # a frame that is under way as the stream opens can avert it
            later = None if CONTROL else robot.actuator("muscles", start=robot.tick() + 60_000)
            behind = []
            for _ in range(200):
                available = same.now()[0]  # asked first, so the robot's can only be newer
                behind.append(available - muscles.now()[0])
                time.sleep(0.002)
            del later
            medians.append(int(np.median(behind)))
            most = max(most, *behind)
            time.sleep(0.2)
    return sum(median >= 5 for median in medians) >= 2, (
        f"in 16 rounds of 200 looks, now() was behind another connection's by {medians} ticks at the median, "
        f"and at most {most}"
    )


conclude(case)
