"""In lock-step, a NaN never ends a run that is fed by `send`: the robot, the command and readers wait for
ever, and nothing names the cell.

A robot reads the actuator's value for tick k, and sends its sample for tick k ("A program that gives every
sensor a sample for every tick needs no steps", experiments.md). A cell becomes NaN in tick 113. The robot
gets values up to tick 112, and supplies up to 112.

Right: "A variable that becomes NaN or infinite fails the run" (own-cells.md, E7), as it did before e4b08963.
"""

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
    values, tick, said = run.actuator("rate", 0), 0, ""
    try:
        while True:
            if CONTROL:
                run.send("drive", tick, [0.1])
            if values.poll(30) is None:
                break
            if not CONTROL:
                run.send("drive", tick, [0.1])
            tick += 1
    except myelin.RunError as error:
        said = str(error)
    need(100 < tick < 120, f"the robot got to tick {tick}: {said}")
    now = status("run")
    return (
        now["phase"] == "running",
        f"the robot got {tick} values and the error {said!r}; the command's status is {job.poll()}; "
        f"status says {now['phase']}, failure {now['failure']!r}, waiting {now['waiting']!r}",
    )


conclude(case)
