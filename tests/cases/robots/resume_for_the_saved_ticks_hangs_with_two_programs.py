"""`resume --ticks SAVED`, the manual's recipe for a repair, never returns for a crashed lock-step run in
which one of two programs was ahead.

`touch` has stepped to 120 and `camera` to 100, so 120 ticks are saved (new with e4b08963). The power is cut,
and the nodes come back. `myelin resume run --ticks 120` prints "saved 120 of 120 ticks" for ever, and keeps
the nodes. With HOW=stop the same follows a `stop` that failed since a step was further ahead.

Right: "For exactly the saved ticks it computes nothing, and only repairs" (commands.md, C9), as it does after
a `stop` with status 0.
"""

import contextlib
import os
import subprocess
from pathlib import Path

import myelin
from rigs.case import CONTROL, conclude
from rigs.robots import Cluster, command, spawn, status


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    stops = os.environ.get("HOW") == "stop"
    eyes = model.module("eye").population("cells", 64, "IF_curr_exp")
    model.project(eyes, cells, myelin.one_to_one(), weight=1, delay=10)
    model.sensor("touch", cells, channels=2, gain=2, deadline=5, delay=20)
    model.sensor("camera", eyes, channels=2, gain=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=30)
    cluster = Cluster()
    job = cluster.run(model, "run", 1000, "--pace", "lockstep")
    body, eye = myelin.connect("run"), myelin.connect("run")
    for _ in range(5):
        body.step(20, {"touch": [1, 0]}, elsewhere="camera")
        eye.step(20, {"camera": [0, 1]}, elsewhere="touch")
    body.step(20, {"touch": [1, 0]}, elsewhere="camera")
    if CONTROL:
        eye.step(20, {"camera": [0, 1]}, elsewhere="touch")
    saved = body.saved()
    if stops:
        CONTROL or body.step(5, {"touch": [1, 0]}, elsewhere="camera")
        command("stop", "run")
        job.wait(30)
    else:
        job.kill()
        cluster.kill()
        cluster.up()
    resume = spawn("resume", "run", "--ticks", saved, log="resume.log")
    with contextlib.suppress(subprocess.TimeoutExpired):
        resume.wait(45)
    return (
        resume.poll() != 0,
        f"resume --ticks {saved} has status {resume.poll()}, and said "
        f"{Path('resume.log').read_text()[-100:]!r}; the run is {status('run')['phase']}",
    )


conclude(case)
