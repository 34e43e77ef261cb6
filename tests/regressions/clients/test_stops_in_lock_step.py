"""A stop comes while a robot's steps are far ahead of what is saved."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import myelin
import pytest
from commands import attempt, await_folder, begin, finish, in_background, status_if_any
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, without
from robots import LOCKSTEP
from verdict import promise

# In the first 256 ticks, a new holder can recompute a lost module from its senders alone.
SAVED = 510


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
    stopped = pytest.raises(myelin.RunError, match=r"stopped with \d+ ticks saved")
    with stopped, myelin.start(model, "run", 10**8, **LOCKSTEP) as job, job.connect() as run:
        robot = in_background(step_until_the_end)
        wait_until(lambda: sum(returned) >= 500, "the robot is ahead")
        cli("stop", "run")
        robot.result(PATIENCE_S)
        job.wait()
    with promise():
        assert cli.status("run")["saved_ticks"] >= sum(returned)


def signal_command(number):
    """While the run's command is paused, it cannot recompute the cortex and get the steps saved after all."""
    wait_until(Path("run/startup.json").exists, "the command has seen the run start")
    os.kill(int(json.loads(Path("run/run.json").read_text())["options"]["made_by_pid"]), number)


def silence_the_cortex(lab):
    """Pauses the command and the cortex's holders, once no node stands in for one of those."""

    def is_at_home():
        status = status_if_any(lab.myelin, "run")
        holders = [node["name"] for node in status.get("nodes", []) if "cortex" in node["modules"]]
        return holders == ["n3", "n4"] and not status["degraded"]

    signal_command(signal.SIGSTOP)
    wait_until(is_at_home, "only n3 and n4 hold the cortex")
    lab.signal(signal.SIGSTOP, 3, 4)


def test_a_stop_that_cannot_save_returned_steps_fails(cli):
    lab = Lab(cli, 5).start()
    model = motor_before_cortex(1000, motor_on=["n0", "n1"], cortex_on=["n3", "n4"])
    with myelin.start(model, "run", 1500, pace="lockstep", cluster=lab.file) as job, job.connect() as run:
        run.step(SAVED)
        assert run.saved() == SAVED
        try:
            silence_the_cortex(lab)
            run.step(490)
            stop = attempt(cli, "stop", "run")
        finally:
            signal_command(signal.SIGCONT)
        with promise():
            assert stop.returncode == 1
            assert "could not save the steps that had returned, up to tick 1000" in stop.stderr
        wait_until(job.done, "the command has heard of the end")
        with pytest.raises(myelin.RunError, match="could not save the steps"):
            job.stop()
    lab.signal(signal.SIGCONT, 3, 4)
    cli("resume", "run", "--ticks", 1000)


def stall_behind_returned_steps(cli, cells):
    """A dead robot's steps have returned up to tick 2,500, 510 ticks are saved, and the command is paused."""
    lab = Lab(cli, 5).start()
    motor_before_cortex(cells, motor_on=["n0", "n1"], cortex_on=["n3", "n4"]).save("model.toml")
    cli.start("run", "model.toml", "--out", "run", "--ticks", 5000, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    with myelin.connect("run") as run:
        run.step(SAVED)
        assert run.saved() == SAVED
    silence_the_cortex(lab)
    robot = "import myelin, os; run = myelin.connect('run'); run.step(1990); os._exit(0)"
    subprocess.run([sys.executable, "-c", robot], check=True, timeout=PATIENCE_S)
    return lab


def test_a_stop_waits_for_the_last_step_of_a_robot_that_has_died(cli):
    lab = stall_behind_returned_steps(cli, 1000)
    signal_command(signal.SIGCONT)
    stop = begin(cli, "stop", "run")
    time.sleep(3)
    lab.signal(signal.SIGCONT, 3, 4)
    with promise():
        assert "stopped at saved tick 2500" in finish(stop, PATIENCE_S).stderr


@pytest.mark.parametrize("gone", [(), (0,)])
def test_a_stop_after_a_crash_fails_if_steps_are_not_saved(cli, gone):
    lab = stall_behind_returned_steps(cli, 1000)
    lab.cut_power()
    lab.start(*lab.others(*gone))
    stop = attempt(cli, "stop", "run", *without(*gone))
    with promise():
        assert stop.returncode == 1
        assert "may have returned before the run halted, up to tick 2500" in stop.stderr
    assert f"stopped at saved tick {SAVED}" in cli("stop", "run", *without(*gone)).stderr
    cli("resume", "run", "--ticks", 2500, *without(*gone))


def test_a_stop_early_in_a_resume_keeps_the_steps_from_before_the_crash(cli):
    lab = stall_behind_returned_steps(cli, 500_000)
    lab.cut_power()
    lab.start()
    # It is over SAVED if a third node got the cortex before both of its holders were paused.
    saved = cli.status("run")["saved_ticks"]
    cli.start("resume", "run")
    cli.wait_for_saved("run", min(max(saved, SAVED) + 1, 2500))
    cli("stop", "run")
    with promise():
        assert cli.status("run")["saved_ticks"] == 2500


@pytest.mark.parametrize("crash", ["robot", "nodes"])
def test_a_stop_knows_of_steps_that_only_read_a_model_without_inputs(cli, crash):
    lab = Lab(cli, 5).start()
    motor_before_cortex(1000, False, motor_on=["n0", "n1"], cortex_on=["n3", "n4"]).save("model.toml")
    cli.start("run", "model.toml", "--out", "run", "--ticks", 10**8, "--pace", "lockstep", *ON_CLUSTER)
    await_folder(cli, "run")
    cli.wait_for_saved("run", SAVED)
    silence_the_cortex(lab)
    returned = cli.status("run")["saved_ticks"] + 1000
    robot = f"import myelin, os; run = myelin.connect('run'); run.step({returned}); os._exit(0)"
    subprocess.run([sys.executable, "-c", robot], check=True, timeout=PATIENCE_S)
    if crash == "nodes":
        lab.cut_power()
        lab.start()
        stop = attempt(cli, "stop", "run")
        with promise():
            assert stop.returncode == 1 and "may have returned before the run halted" in stop.stderr
    else:
        signal_command(signal.SIGCONT)
        stop = begin(cli, "stop", "run")
        time.sleep(2)
        lab.signal(signal.SIGCONT, 3, 4)
        finish(stop, PATIENCE_S)
        with promise():
            assert cli.status("run")["saved_ticks"] >= returned
