"""After a resume, now() goes back to commands from before the stop, and the robot is given some 100 ms again.

A robot keeps calling now() through a stop and a resume, whose clock begins a little before the saved mark.

Right: now() gives "the newest tick that is due" (robots.md). A saved tick that has been given as due stays
due, so now() holds it until the new clock gets there, as tick() does.
"""

import itertools
import time

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, command, spawn, until


def case():
    model = myelin.Model()
    cells = model.module("spine").population(
        "cells", 64, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)}
    )
    model.actuator("muscles", cells, channels=2, tau=30)
    model.sensor("touch", cells, channels=2, gain=1, deadline=20, delay=40)
    running = Cluster().run(model, "run", 10**6)
    robot = myelin.connect("run")
    muscles = robot.actuator("muscles")
    until(lambda: robot.saved() > 500, "ticks are saved")
    for _ in range(15):
        if not CONTROL:
            command("stop", "run")
            running.wait(30)
            until(robot.ended, "the stop is known")
        given, limit = [muscles.now()[0]], time.monotonic() + 60
        if not CONTROL:
            running = spawn("resume", "run", "--ticks", 10**6)
        while given[-1] < given[0] + 300:
            need(time.monotonic() < limit, "the run did not go on")
            given.append(muscles.now()[0])
            time.sleep(0.002)
        if min(given) < given[0]:
            steps = [(one, other) for one, other in itertools.pairwise(given) if other < one]
            return True, f"now() gave {given[0]} in the stop, and in the resume went back: {steps}"
    return False, "now() never fell below the tick of the stop"


conclude(case)
