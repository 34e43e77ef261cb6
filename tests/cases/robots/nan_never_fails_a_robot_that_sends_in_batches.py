"""A lock-step robot that waits for the value of a tick with a NaN, before it supplies earlier ticks, waits
for ever.

The robot reads ten ticks' values, and then sends those ticks' samples. It has supplied up to tick 109 when
the NaN of tick 113 holds the values up. With HOW=stepped it warms up with one `step`, and then reads and
sends tick by tick.

Right: the run fails, or the actuator's stream raises at the failing tick (E7).
"""

import os

import myelin
from rigs.case import CONTROL, conclude, need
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
    model.sensor("drive", cells, deadline=5, delay=20)
    model.actuator("rate", cells, tau=10)
    job = Cluster().run(model, "run", 1000, "--pace", "lockstep")
    run = myelin.connect("run")
    stride, tick, said = 1, 0, ""
    if os.environ.get("HOW") == "stepped":
        run.step(50, {"drive": [0.1]})
        tick = 50
    else:
        stride = 10
    values = run.actuator("rate", tick)
    try:
        while True:
            for k in range(tick, tick + stride) if CONTROL else ():
                run.send("drive", k, [0.1])
            if any(values.poll(40) is None for _ in range(stride)):
                break
            for k in () if CONTROL else range(tick, tick + stride):
                run.send("drive", k, [0.1])
            tick += stride
    except myelin.RunError as error:
        said = str(error)
    need(100 < tick < 120, f"the robot got to tick {tick}: {said}")
    now = status("run")
    return (
        now["phase"] == "running" and "fails in tick 113" not in said,
        f"the robot got {tick} values and the error {said!r}; the command's status is {job.poll()}; "
        f"status says {now['phase']}, failure {now['failure']!r}, waiting {now['waiting']!r}",
    )


conclude(case)
