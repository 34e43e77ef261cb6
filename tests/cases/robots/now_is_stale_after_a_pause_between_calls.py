"""now() gives a value that is up to 300 ms old, in a run that is on time, if it was last called some while
ago.

That while is the time in which 4 MB of values come: 64 ms for 16,384 channels, 0.25 s for 4,096, 1 s for
1,024 and 75 s for two. Here a program looks at an actuator of 1,024 channels every 1.2 s. Each answer is
about 190 ticks old, though at(due, timeout=0) on another connection has the due tick, and a first call of
now() would have waited for it.

Right: "`now()` gives `(tick, values)` for the newest tick that is due"; "the loop may run at any rate".
"""

import threading
import time

import myelin
import numpy as np
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster


def case():
    model = myelin.Model()
    cells = model.module("spine").population(
        "cells", 1024, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)}
    )
    model.actuator("muscles", cells, channels=1024, tau=30)
    Cluster().run(model, "run", 10**6)
    with myelin.connect("run") as robot, myelin.connect("run") as witness:
        muscles, same = robot.actuator("muscles"), witness.actuator("muscles")
        available, done = [same.now()[0]], threading.Event()

        def follow():
            while not done.wait(0.005):
                available[0] = same.now()[0]

        thread = threading.Thread(target=follow, daemon=True)
        thread.start()
        behind = []
        for _ in range(10):
            for _ in range(20):
                muscles.now()
                time.sleep(0.01)
            time.sleep(0.6 if CONTROL else 1.2)
            behind.append(available[0] - muscles.now()[0])
        done.set()
        thread.join()
    return np.sum(np.array(behind) > 100) >= 4, f"now() was behind another connection's by {behind} ticks"


conclude(case)
