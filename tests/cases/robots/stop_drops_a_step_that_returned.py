"""In lock-step with two programs, `stop` ends with status 0 though a confirmed step that has returned is not
saved.

Two programs supply one sensor each, with `elsewhere=`, as the guide shows. One of them is a step ahead, as
one always is. Its confirmed step to tick 120 returns with the actuator's values, since the brain computes a
sensor's delay ahead of the other's input. `myelin stop` then says "stopped at saved tick 100", with status 0,
and the record lacks that step. Neither saved() nor close() of that connection raises or warns.

Right: in lock-step a stop "first saves every step that has returned", or fails (commands.md); "a step's ticks
are saved, and become readable, when it ends" (experiments.md). It would also be right for the step not to
return so soon.
"""

import threading
import warnings

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, command


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    model.sensor("touch", cells, channels=2, gain=2, deadline=5, delay=20)
    model.sensor("camera", cells, channels=2, gain=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=30)
    Cluster().run(model, "run", 1000, "--pace", "lockstep")
    body, eye = myelin.connect("run"), myelin.connect("run")
    returned = {"touch": 0, "camera": 0}

    def supply(run, own, other, steps):
        for _ in range(steps):
            try:
                run.step(20, {own: [1, 0]}, elsewhere=[other])
            except myelin.RunError:
                return
            returned[own] += 20

    programs = [(body, "touch", "camera", 6), (eye, "camera", "touch", 6 if CONTROL else 5)]
    threads = [threading.Thread(target=supply, args=each, daemon=True) for each in programs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join(10)
    last = max(returned.values())
    stop = command("stop", "run")
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        try:
            body.saved()
            body.close()
        except myelin.RunError as error:
            warned.append(error)
    with myelin.connect("run") as run:
        saved = run.saved()
    return stop.returncode == 0 and saved < last, (
        f"a confirmed step to tick {last} returned; stop gave status {stop.returncode}; {saved} "
        f"ticks are saved; "
        f"the robot got {len(warned)} errors or warnings"
    )


conclude(case)
