"""With two programs, after a step was cut short by a stop, the next step silently begins later than `tick()`
said, so its samples act at other ticks.

Both stand at 100. The camera's step to 150 is logged, waits for the other program, and is cut short by
`stop`. After `resume` its `tick()` gives 100. The other program then steps to 160. The camera's next step,
with other arguments, succeeds, and logs its samples for ticks 150 on, not 100 on.

Right: "`tick()` gives the first tick of this connection's next step" (experiments.md). It should give 150 at
once, or the step be refused as it is when the other is slower.
"""

import contextlib
import threading

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, command, spawn, status, until


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    for name in ("touch", "camera"):
        model.sensor(name, cells, channels=2, gain=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=30)
    job = Cluster().run(model, "run", 1000, "--pace", "lockstep")
    body, eye = myelin.connect("run"), myelin.connect("run")
    for _ in range(5):
        body.step(20, {"touch": [1, 0]}, elsewhere="camera")
        eye.step(20, {"camera": [0, 1]}, elsewhere="touch")

    def cut_short():
        with contextlib.suppress(myelin.RunError):
            eye.step(50, {"camera": [0, 1]}, elsewhere="touch")

    thread = threading.Thread(target=cut_short, daemon=True)
    thread.start()
    until(
        lambda: "camera,149," in command("export", "run", "inputs", "--to", 1000).stdout, "the step is logged"
    )
    command("stop", "run")
    thread.join(30)
    job.wait(30)
    spawn("resume", "run", "--ticks", 1000)
    until(
        lambda: status("run")["phase"] == "running" and not body.ended() and not eye.ended(), "it is resumed"
    )
    said = eye.tick()
    body.step(60, {"touch": [1, 0]}, elsewhere="camera")
    body.saved()
    if CONTROL:
        until(lambda: eye.saved() >= 150, "the camera's program sees that")
        said = eye.tick()
    try:
        eye.step(5, {"camera": [7, 7]}, elsewhere="touch")
    except myelin.InputError as error:
        return False, f"the step is refused: {error}"
    return eye.tick() - 5 != said, f"tick() gave {said}, and the next step began at {eye.tick() - 5}"


conclude(case)
