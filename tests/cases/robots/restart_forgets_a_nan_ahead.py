"""In lock-step, a NaN ahead of the steps is forgotten once its module's copy restarts or moves: the step that
reaches it never returns.

A cell becomes NaN in tick 113, while the steps stand at 100. The node that computes it is killed and
restarted (--copies 1; with COPIES=2 both holders, one after the other). The next step, to 120, then hangs,
the run stays `running`, and nothing names the cell.

Right: "In lock-step it [fails the run] once a step reaches it" (own-cells.md), whatever crashed.
"""

import os
import threading
import time

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, command, status, until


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
    cluster = Cluster()
    job = cluster.run(model, "run", 1000, "--pace", "lockstep", "--copies", os.environ.get("COPIES", 1))
    run = myelin.connect("run")
    run.step(100, {"drive": [0.1]})
    need(run.saved() == 100, "the step is not saved")
    time.sleep(2)
    for node in [] if CONTROL else [n["name"] for n in status("run")["nodes"] if n["modules"]]:
        cluster.kill(node)
        cluster.up(node)
        time.sleep(3)
        until(lambda: command("verify", "run").returncode == 0, "verify passes")
    said = []

    def step():
        try:
            said.append(run.step(20, {"drive": [0.1]}))
        except myelin.RunError as error:
            said.append(str(error))

    thread = threading.Thread(target=step, daemon=True)
    thread.start()
    thread.join(int(os.environ.get("WAIT", 40)))
    now = status("run")
    return (
        "NaN" not in str(said),
        f"the step gave {said}; the command's status is {job.poll()}; status says {now['phase']}, "
        f"saved {now['saved_ticks']}, failure {now['failure']!r}, waiting {now['waiting']!r}",
    )


conclude(case)
