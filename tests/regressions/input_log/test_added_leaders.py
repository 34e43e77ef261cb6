"""A robot keeps its connection while machines are added to the cluster."""

import myelin
from commands import await_verified, in_background, within
from harness import PATIENCE_S, wait_until
from lab import Lab
from small_models import ring, sensor
from test_log_returns import in_lock_step
from test_lost_setups import resume
from verdict import promise

SAMPLE = {"range": [1.0] * 32}


def connect_and_move(lab, *clusters):
    """Gives a robot that connected to n0, n1 and n2, once the run has been resumed on each of these."""
    cli = lab.myelin
    lab.relist(0, 1, 2)
    text = ring(2, 64) + sensor("range", "m1", channels=32, gain=0.1)
    command = in_lock_step(lab, text, ((0, 1), (0, 1)), 9000)
    robot = myelin.connect("run")
    robot.step(100, SAMPLE)
    robot.saved()
    for cluster in clusters:
        cli("stop", "run")
        command.process.wait(PATIENCE_S)
        await_verified(cli, "run")
        lab.shut_down()
        lab.relist(*cluster)
        lab.start()
        command = resume(cli, 9000)
        wait_until(lambda: lab.has_three_voters("run"), "all three vote")
    return robot


def test_a_kept_connection_steps_on_when_a_machine_that_was_added_leads(cli):
    lab = Lab(cli, 5)
    robot = connect_and_move(lab, (0, 1, 3), (0, 3, 4))
    lab.kill(0)
    assert lab.leader("run") in (3, 4)
    lab.start(0)
    with promise():
        wait_until(lambda: robot.wait_until_running(1), "the robot sees the run going")
        step = in_background(robot.step, 100, SAMPLE)
        wait_until(step.done, "the step ends")
    step.result()
    assert robot.saved() == 200
    robot.close()


def test_a_kept_connection_steps_on_when_every_machine_has_been_replaced(cli):
    robot = connect_and_move(Lab(cli, 6), (0, 1, 3), (0, 3, 4), (3, 4, 5))
    step = in_background(robot.step, 100, SAMPLE)
    stepped = within(PATIENCE_S, step.done) and step.exception() is None
    robot.close(flush=False)
    wait_until(step.done, "the step ends")
    with promise():
        assert stepped
