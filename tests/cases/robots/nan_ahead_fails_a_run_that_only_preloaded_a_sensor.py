"""A lock-step run fails for a NaN that no step has reached, if one sensor's samples were sent ahead and the
script pauses for 20 s.

The script sends a stimulus for all ticks, steps to tick 100, thinks for 24 s, and steps to 105. The NaN is in
113. The run has failed by then, with 100 ticks saved. Right: "In lock-step it does so once a step reaches it,
and the ticks before it are saved" (own-cells.md). CONTROL=1 sends nothing ahead.
"""

import time

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, status


def case():
    model = myelin.Model()
    cell = model.cell(
        "ending",
        "dv/dt = (1.02 + I - v)/10\ndz/dt = sqrt(end - t)",
        threshold="v > 1",
        reset="v = 0",
        params={"end": 112.2},
    )
    cells = model.module("m").population("cells", 50, cell)
    for name in "xy":
        model.sensor(name, cells, deadline=5, delay=20)
    model.actuator("rate", cells, tau=10)
    Cluster().run(model, "run", 1000, "--pace", "lockstep")
    run = myelin.connect("run")
    for tick in () if CONTROL else range(1000):
        run.send("x", tick, [0.1])
    run.step(100, {"y": [0.1]})
    time.sleep(24)
    try:
        run.step(5, {"y": [0.1]})
    except myelin.RunError as error:
        return True, f"with {status('run')['saved_ticks']} ticks saved: {error}"
    return False, "the step to tick 105 returned"


conclude(case)
