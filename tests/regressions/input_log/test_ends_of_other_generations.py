"""A machine that was given up comes back with a longer input log than the run's."""

import shutil
import signal

import myelin
from commands import attempt, await_verified, kill, run_id
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, without
from small_models import pacemaker, ring, sensor
from test_log_returns import in_lock_step
from test_lost_setups import resume, step_to
from verdict import promise


def other_run(cli, out):
    return ("run", cli.write(pacemaker(), "other.toml"), "--out", out, "--ticks", 100, *ON_CLUSTER)


def extend(lab):
    """Gives the command of a run at tick 2,000. The disks of n0 and n2 were copied at tick 100."""
    cli = lab.myelin
    text = ring(2, 64) + sensor("range", "m1", channels=32, gain=0.1)
    command = in_lock_step(lab, text, ((0, 2), (0, 2)), 100)
    step_to(100, 1.0)
    command.wait()
    await_verified(cli, "run")
    lab.shut_down()
    for index in (0, 2):
        shutil.copytree(lab.data(index), f"behind{index}")
    lab.start()
    command = resume(cli, 9000)
    with myelin.connect("run") as robot:
        for _ in range(38):
            robot.step(50, {"range": [2.0] * 32})
    return command


def give_up_n1(lab):
    lab.kill(0, 2)
    for index in (0, 2):
        lab.lose_disk(index)
        shutil.move(f"behind{index}", lab.data(index))
    lab.start(0, 2)
    lab.myelin("stop", "run", "--without", "n1")


def test_the_end_of_a_history_that_was_given_up_lets_no_second_run_in(cli):
    lab = Lab(cli)
    command = extend(lab)
    cli("stop", "run")
    command.process.wait(PATIENCE_S)
    between = cli.start("run", "model.toml", "--out", "between", "--ticks", 10**8, *ON_CLUSTER)
    cli.wait_for_saved("between", 1)
    lab.nodes[1].wait_for(f"taking part in run {run_id(cli, 'between')}")
    cli("stop", "between")
    between.process.wait(PATIENCE_S)
    await_verified(cli, "between")
    lab.kill(1)
    give_up_n1(lab)
    resume(cli, 9000, *without(1))
    lab.start(1)
    lab.nodes[1].wait_for(f"taking part in run {run_id(cli, 'run')}")
    step_to(110, 0.3)
    with promise():
        assert "another run is in progress" in attempt(cli, *other_run(cli, "second")).stderr
    step_to(200, 0.3)


def test_a_node_that_was_given_up_and_wakes_keeps_no_new_run_out(cli):
    lab = Lab(cli)
    kill(extend(lab))
    lab.signal(signal.SIGSTOP, 1)
    give_up_n1(lab)
    cli(*other_run(cli, "between"))
    lab.signal(signal.SIGCONT, 1)
    with promise():
        wait_until((lab.data(1) / run_id(cli, "run") / "given-up").exists, "n1 has set its ticks aside")
        cli(*other_run(cli, "next"))
