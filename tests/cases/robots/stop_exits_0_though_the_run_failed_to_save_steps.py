"""Bug 14.4 is back once a run has been resumed: `stop` exits 0 with "stopped at saved tick 45", though a step
to 50 had returned and is not saved.

No fault. One of two lock-step programs is further ahead than can be saved. Under `run`, `stop` rightly fails.
Under `resume` it mostly gives status 0 (19 of 21 stops), while `status` says that the run failed for that
reason. So the script tries 8 times.

Right: "A `stop` fails if some are left" (experiments.md, C14).
"""

import os

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, command, spawn, status, until


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    eyes = model.module("eye").population("cells", 64, "IF_curr_exp")
    model.project(eyes, cells, myelin.one_to_one(), weight=1, delay=10)
    model.sensor("touch", cells, channels=2, gain=2, deadline=5, delay=20)
    model.sensor("camera", eyes, channels=2, gain=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=30)
    job = Cluster(5).run(model, "run", 100000, "--pace", "lockstep")
    body, eye = myelin.connect("run"), myelin.connect("run")
    for attempt in range(int(os.environ.get("TRIES", 8))):
        at = eye.tick()
        body.step(at + 25 - body.tick(), {"touch": [1, 0]}, elsewhere="camera")
        if CONTROL:
            eye.step(25, {"camera": [0, 1]}, elsewhere="touch")
        stop = command("stop", "run")
        job.wait(30)
        now = status("run")
        if stop.returncode == 0 and now["saved_ticks"] < at + 25:
            return (
                True,
                f"try {attempt}: a step to {at + 25} returned; stop gave status 0 and "
                f"{stop.stderr!r}; status says {now['phase']}: {now['failure']}",
            )
        job = spawn("resume", "run", "--ticks", 100000, log="resume.log")
        until(lambda: status("run")["phase"] == "running", "it is resumed")
        until(lambda: not body.ended() and not eye.ended(), "the robots see it")
        eye.step(at + 25 - eye.tick(), {"camera": [0, 1]}, elsewhere="touch") if not CONTROL else None
    return False, "each stop saved the step or failed"


conclude(case)
