"""A fork of a live lock-step run with two programs silently lacks the slower program's samples for ticks
before --at.

Both programs step 20 ticks at a time. `touch` has stepped to 120 and `camera` to 100, so 120 ticks are saved
(new with e4b08963). A fork --at 120 is begun, and the camera's program makes its step 4 s later. The fork
exits 0 without a word, lacks those 20 samples, and its spikes differ from the parent's in ticks 120 to 139,
which follow from inputs before 120 alone. A replay made then lacks them too.

Right: "If it is still running, the fork waits until its samples for earlier ticks are in", and "Inherited
inputs still act" (forks.md, C19); or refuse.
"""

import contextlib
import subprocess
from pathlib import Path

import myelin
from rigs.case import CONTROL, conclude, need
from rigs.robots import Cluster, command, spawn


def case():
    model = myelin.Model()
    cells = model.module("spine").population("cells", 64, "IF_curr_exp")
    for name in ("touch", "camera"):
        model.sensor(name, cells, channels=2, gain=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=30)
    Cluster().run(model, "run", 1000, "--pace", "lockstep")
    body, eye = myelin.connect("run"), myelin.connect("run")
    for _ in range(5):
        body.step(20, {"touch": [1, 0]}, elsewhere="camera")
        eye.step(20, {"camera": [0, 0]}, elsewhere="touch")
    body.step(20, {"touch": [1, 0]}, elsewhere="camera")
    if CONTROL:
        eye.step(20, {"camera": [0, 5]}, elsewhere="touch")
    if body.saved() < 120:
        return False, "the ticks are not saved before the camera has supplied them"
    fork = spawn("fork", "run", "--at", 120, "--ticks", 140, "--pace", "off", "--out", "fork", log="fork.log")
    with contextlib.suppress(subprocess.TimeoutExpired):
        fork.wait(10)
    if not CONTROL:
        eye.step(20, {"camera": [0, 5]}, elsewhere="touch")
    if fork.wait(60) != 0:
        need(not CONTROL, Path("fork.log").read_text())
        return False, "the fork is refused: " + Path("fork.log").read_text()
    body.step(20, {"touch": [1, 0]}, elsewhere="camera")
    eye.step(20, {"camera": [0, 5]}, elsewhere="touch")
    need(eye.saved() >= 140, "not saved")
    (inputs, spikes), (its_inputs, its_spikes) = (
        [
            set(command("export", run, table, "--to", to).stdout.splitlines())
            for table, to in (("inputs", 120), ("spikes", 140))
        ]
        for run in ("run", "fork")
    )
    return (
        inputs != its_inputs or spikes != its_spikes,
        f"the fork lacks {len(inputs - its_inputs)} samples before tick 120, and "
        f"{len(spikes ^ its_spikes)} of {len(spikes)} spikes before 140 differ; it said "
        f"{Path('fork.log').read_text()!r}",
    )


conclude(case)
