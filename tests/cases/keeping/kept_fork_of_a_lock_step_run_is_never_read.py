"""A fork with --keep of a lock-step run cannot give its dropped ticks: `digest` and `export` spin for ever.

Right (disks.md): readers "recompute them in their own process". The control forks without --keep.
Of its inherited ticks, only Saves that end a block are checked, so one digest may confirm several chunks.
"""

import myelin
from rigs.case import CONTROL, verdict
from rigs.commands import ok, short, show

STEP, TICKS = 100, 200_005
model = myelin.Model(seed=1)
eye = model.module("eye").population("on", 16, "SpikeSourcePoisson")
cells = model.module("motor").population("cells", 16, "IF_curr_exp")
model.project(eye, cells, myelin.one_to_one(), weight=5, delay=2)
model.sensor("camera", eye, kind="rate", channels=2, deadline=0, delay=1)
model.actuator("wheels", cells, channels=2, tau=50)
with myelin.start(model, "parent", ticks=TICKS, pace="lockstep") as job, job.connect() as run:
    run.step(TICKS % STEP, {"camera": [10, 10]})
    for i in range(TICKS // STEP):
        run.step(STEP, {"camera": [100, i % 50]})
        run.saved()
right = ok(show("digest", "parent", "--to", TICKS))
keep = () if CONTROL else ("--keep", 0.5)
ok(show("fork", "parent", "--at", TICKS, "--ticks", TICKS + 100, "--out", "fork", "--pace", "off", *keep))
got = show("digest", "fork", "--to", TICKS, t=40)
verdict(got[1] != right and "digest of the fork: " + short(got))
