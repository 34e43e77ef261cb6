"""In lock-step, a NaN never ends a run whose two connections are stepped in turn: the first one's step waits
for ever, and nothing names the cell.

Both have stepped to 100, and a cell becomes NaN in tick 113. `body.step(20, elsewhere="camera")` reaches that
tick, and neither returns nor raises.

Right: "In lock-step it [fails the run] once a step reaches it" (own-cells.md). Journal 14.4 means to support
a script that steps two connections in turn.
"""

import threading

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
    for name in ("touch", "camera"):
        model.sensor(name, cells, deadline=5, delay=20)
    model.actuator("rate", cells, tau=10)
    Cluster().run(model, "run", 1000, "--pace", "lockstep")
    programs, said = (
        [(myelin.connect("run"), "touch", "camera"), (myelin.connect("run"), "camera", "touch")],
        [],
    )

    def step(run, own, other):
        try:
            run.step(20, {own: [0.1]}, elsewhere=other)
        except myelin.RunError as error:
            said.append(str(error))

    for each in programs * 5:
        step(*each)
    threads = [threading.Thread(target=step, args=each, daemon=True) for each in programs[: 1 + CONTROL]]
    for thread in threads:
        thread.start()
    threads[0].join(30)
    now = status("run")
    return (
        "NaN" not in str(said),
        f"the step said {said[:1]}; status says {now['phase']}, saved {now['saved_ticks']}, failure "
        f"{now['failure']!r}",
    )


conclude(case)
