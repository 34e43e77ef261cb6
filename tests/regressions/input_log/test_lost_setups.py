"""A node that has lost its setup no longer knows which foundings it has seen."""

import shutil

import myelin
import pytest
from commands import await_verified, status_if_any
from harness import PATIENCE_S, wait_until
from lab import Lab, without
from small_models import ring, sensor
from stale_nodes import finished_at_1000
from test_log_returns import in_lock_step
from verdict import promise


def step_to(end, value):
    with myelin.connect("run") as robot:
        robot.step(end - robot.tick(), {"range": [value] * 32})
        robot.saved()


def resume(cli, end, *options):
    command = cli.start("resume", "run", "--ticks", end, *options)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "it has resumed")
    return command


def give_up_n1(cli):
    """It alone has a chunk of each module, which the stopped run does not reach. n0 and n2 are up."""
    lab = Lab(cli)
    text = ring(2, 64) + sensor("range", "m1", channels=32, gain=0.1)
    command = in_lock_step(lab, text, ((1, 2), (1, 0)), 9000)
    step_to(1000, 1.0)
    cli("stop", "run")
    command.process.wait(PATIENCE_S)
    await_verified(cli, "run")
    lab.shut_down()
    for index in (0, 2):
        shutil.copytree(lab.data(index), f"behind{index}")
    lab.start()
    resume(cli, 9000)
    step_to(4300, 2.0)
    wait_until(lambda: len(list(lab.data(1).glob("*/record/[01]/*/00000000"))) == 2, "n1 has the chunks")
    lab.cut_power()
    for index in (0, 2):
        lab.lose_disk(index)
        shutil.move(f"behind{index}", lab.data(index))
    lab.start(0, 2)
    cli("stop", "run", "--without", "n1")
    return lab


def start_without_setup(lab, index):
    """Gives the chunks that it has set aside by the time that it has the setup again."""
    (setup,) = lab.data(index).glob("*/setup")
    setup.unlink()
    lab.start(index)
    wait_until(setup.exists, "it has the setup")
    return list(setup.parent.glob("record/[01]/*/*.given-up-*"))


@pytest.mark.parametrize("returns_at", [4500, 5000], ids=["running", "finished"])
def test_a_node_without_its_setup_sets_aside_what_was_given_up_and_no_more(cli, returns_at):
    lab = give_up_n1(cli)
    command = resume(cli, 5000, *without(1))
    step_to(returns_at, 0.3)
    given_up = start_without_setup(lab, 1)
    with promise():
        assert len(given_up) == 2
    if returns_at < 5000:
        step_to(5000, 0.3)
    command.wait()
    await_verified(cli, "run")
    cli("replay", "run", "--out", "replay")
    assert cli.digest("run") == cli.digest("replay")
    lab.kill(0)
    assert not start_without_setup(lab, 0)


@pytest.mark.parametrize("gone", [(), (2,)], ids=["as it is", "founded anew"])
def test_a_resume_lends_its_setup_to_members_that_no_repair_gives_one(cli, gone):
    lab = finished_at_1000(cli, 3, homes=(0, 1))
    spikes = cli.export("run", "spikes")
    lab.shut_down()
    for index in lab.listed:
        (setup,) = lab.data(index).glob("*/setup")
        setup.write_bytes(bytes(40))
    lab.start(*lab.others(*gone))
    with promise():
        cli("resume", "run", "--ticks", 1200, *without(*gone))
        assert cli.export("run", "spikes", "--to", 1000) == spikes
        await_verified(cli, "run")
