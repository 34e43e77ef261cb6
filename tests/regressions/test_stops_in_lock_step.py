"""A stop comes while a robot's steps are far ahead of what is saved."""

import contextlib
import signal

import myelin
import pytest
from commands import attempt, in_background
from harness import PATIENCE_S, wait_until
from lab import Lab
from robots import LOCKSTEP
from verdict import promise


def motor_before_cortex(cells=1_000_000, with_sensor=True, motor_on=None, cortex_on=None):
    """The wheels do not wait for the cortex."""
    model = myelin.Model(seed=1)
    motor = model.module("motor", nodes=motor_on).population("cells", 64, "IF_curr_exp")
    cortex = model.module("cortex", nodes=cortex_on).population("cells", cells, "IF_cond_exp")
    model.poisson(cortex, rate=2000, weight=0.002)
    model.project(motor, cortex, myelin.fixed_outdegree(100), weight=0.001, delay=5)
    if with_sensor:
        model.sensor("touch", motor, deadline=5, delay=20)
    model.actuator("wheels", motor, tau=30)
    return model


def test_a_stop_keeps_the_steps_that_a_slow_module_has_yet_to_compute():
    with myelin.start(motor_before_cortex(), "run", 100_000, **LOCKSTEP) as job, job.connect() as run:
        run.step(2000, {"touch": [1.5]})
        job.stop()
        with promise():
            assert run.saved() == 2000


@pytest.mark.parametrize("with_sensor", [True, False])
def test_a_stop_from_outside_keeps_every_step_of_a_robot_that_steps_on(cli, with_sensor):
    def step_until_the_end():
        with contextlib.suppress(myelin.RunError, myelin.InputError):
            while True:
                run.step(50)
                returned.append(50)

    returned = []
    model = motor_before_cortex(300_000, with_sensor)
    with myelin.start(model, "run", 10**8, **LOCKSTEP) as job, job.connect() as run:
        robot = in_background(step_until_the_end)
        wait_until(lambda: sum(returned) >= 500, "the robot is ahead")
        cli("stop", "run")
        robot.result(PATIENCE_S)
        job.stop()
    with promise():
        assert cli.status("run")["saved_ticks"] >= sum(returned)


def test_a_stop_that_cannot_save_returned_steps_fails(cli):
    lab = Lab(cli, 5).start()
    model = motor_before_cortex(1000, motor_on=["n0", "n1"], cortex_on=["n3", "n4"])
    with myelin.start(model, "run", 1000, pace="lockstep", cluster=lab.file) as job, job.connect() as run:
        run.step(10)
        assert run.saved() == 10
        lab.signal(signal.SIGSTOP, 3, 4)
        run.step(490)
        stop = attempt(cli, "stop", "run")
        with promise():
            assert stop.returncode == 1
            assert "could not save the steps that had returned, up to tick 500" in stop.stderr
        with pytest.raises(myelin.RunError, match="could not save the steps"):
            job.stop()
    lab.signal(signal.SIGCONT, 3, 4)
    cli("resume", "run", "--ticks", 500)
