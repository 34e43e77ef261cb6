"""A stop comes while a robot's steps are far ahead of a slow module."""

import myelin
import pytest
from robots import LOCKSTEP
from verdict import BrokenPromise, promise


@pytest.mark.xfail(raises=BrokenPromise, strict=False, reason="a stop waits only a second for the steps")
def test_a_stop_keeps_the_steps_that_a_slow_module_has_yet_to_compute():
    model = myelin.Model(seed=1)
    motor = model.module("motor").population("cells", 64, "IF_curr_exp")
    cortex = model.module("cortex").population("cells", 1_000_000, "IF_cond_exp")
    model.poisson(cortex, rate=2000, weight=0.002)
    model.project(motor, cortex, myelin.fixed_outdegree(100), weight=0.001, delay=5)
    model.sensor("touch", motor, deadline=5, delay=20)
    model.actuator("wheels", motor, tau=30)
    with myelin.start(model, "run", 100_000, **LOCKSTEP) as job, job.connect() as run:
        run.step(2000, {"touch": [1.5]})
        job.stop()
        with promise():
            assert run.saved() == 2000
