"""Nodes that come back after a `stop`, and logs that are, or only seem, other than their nodes left them."""

import contextlib
import shutil
import subprocess
import time
from pathlib import Path

import myelin
import pytest
from bad_disks import inject
from commands import ENDLESS, await_folder, await_verified, kill, saved_if_any, status_if_any, within
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, without
from small_models import ring, rover_ring, sensor
from stale_nodes import begin_on_first_three
from verdict import promise

HIDDEN = shutil.ignore_patterns(".*")


def in_lock_step(lab, text, homes, ticks):
    """n0, n1 and n2 are the members. Gives the command."""
    cli = lab.myelin
    lab.start(0, 1, 2)
    for index, (one, other) in enumerate(homes):
        name = f'name = "m{index}"\n'
        text = text.replace(name, f'{name}nodes = ["n{one}", "n{other}"]\n')
    command = cli.start(
        "run", cli.write(text), "--out", "run", "--ticks", ticks, "--pace", "lockstep", *ON_CLUSTER
    )
    await_folder(cli, "run")
    if lab.others(0, 1, 2):
        lab.start(3)
        wait_until(
            lambda: lab.holders("run") == [0, 1, 2, 3] and not cli.status("run")["degraded"], "n3 is in"
        )
    return command


@contextlib.contextmanager
def robot_until_the_power_fails(lab):
    """Its argument is how many ticks to step, and with which sample."""
    robot = myelin.connect("run")

    def step(ticks, value):
        robot.step(ticks, {"range": [value] * 32})
        robot.saved()

    yield step
    lab.cut_power()
    robot.close(flush=False)


def assert_goes_on_as_its_replay_does(cli, end):
    resume = cli.start("resume", "run", "--ticks", end)
    wait_until(lambda: status_if_any(cli, "run").get("phase") in ("running", "failed"), "it has resumed")
    with myelin.connect("run") as robot:
        robot.step(end - robot.tick(), {"range": [0.3] * 32})
    resume.wait()
    cli("replay", "run", "--out", "replay")
    assert cli.digest("replay") == cli.digest("run")


def test_the_member_that_missed_a_stop_can_stand_in_for_another(cli):
    lab = Lab(cli)
    begin_on_first_three(lab, ENDLESS, (1, 2))
    end = cli.wait_for_saved("run", 500)["saved_ticks"]
    before = cli("digest", "run", "--to", end).stdout
    lab.cut_power()
    lab.start(0, 2)
    cli("stop", "run", *without(1))
    lab.cut_power()
    lab.start(1, 2)
    for _ in range(2):  # before the repair has been there, as a rule, and after
        assert cli("digest", "run", "--to", end).stdout == before
        within(10, lambda: list(lab.data(1).glob("*/input-log-earlier")))
    cli("resume", "run", "--ticks", cli.status("run")["saved_ticks"] + 500, *without(0))


def test_a_founding_goes_on_without_a_disk_that_fails_after_the_first_seed(cli):
    lab = Lab(cli)
    begin_on_first_three(lab, ENDLESS, (0, 1))
    lab.cut_power()
    lab.start(0, 1)
    cli("stop", "run", *without(2))
    lab.start(2)
    wait_until(lambda: list(lab.data(2).glob("*/input-log-earlier")), "n2 has the new log")
    await_verified(cli, "run")
    outcome = lab.input_log(0).relative_to(lab.data(0)).parent.with_name("outcome")
    # It is the first file that a founding touches.
    inject(cli, lab.nodes[2], "unlink,unlinkat", "error=EIO", [lab.data(2) / outcome])
    resume = ["resume", "run", "--ticks", cli.status("run")["saved_ticks"] + 500]
    assert "--without n2" in cli(*resume, status=1).stderr
    cli(*resume, *without(2))


def test_a_log_whose_writes_were_slow_is_still_the_nodes_own(cli):
    lab = Lab(cli)
    command = begin_on_first_three(lab, 3000, (0, 1))
    inject(cli, lab.nodes[0], "write", "delay_enter=1200ms", [lab.input_log(0)])
    command.wait()
    await_verified(cli, "run")
    digest = cli.digest("run")
    lab.shut_down()
    lab.start(0, 1)
    assert cli.digest("run") == digest


def test_a_backup_of_hard_links_takes_no_tick_back(cli):
    lab = Lab(cli)
    kill(begin_on_first_three(lab, ENDLESS))
    lab.kill(2)
    log = lab.input_log(0)
    subprocess.run(["cp", "-al", lab.data(0), "backup"])  # some files vanish meanwhile
    link = "backup" / log.relative_to(lab.data(0))
    wait_until(lambda: link.stat().st_nlink == 1, "the log has been compacted")
    cli.wait_for_saved("run", saved_if_any(cli, "run") + 500)
    lab.cut_power()
    lab.lose_disk(0)
    shutil.move("backup", lab.data(0))
    lab.start(0, 2)
    assert "--without n1" in cli("resume", "run", "--ticks", 20000, status=1).stderr


@pytest.mark.parametrize("restart", [False, True])
def test_a_node_that_was_given_up_keeps_its_ticks_from_a_stopped_run(cli, restart):
    lab = Lab(cli)
    in_lock_step(lab, ring(2, 64) + sensor("range", "m1", channels=32, gain=0.1), ((1, 2), (0, 2)), 9000)
    with robot_until_the_power_fails(lab) as step:
        step(1000, 1.0)
        time.sleep(0.5)  # for n2 to store the commit mark
        shutil.copytree(lab.data(2), "behind", ignore=HIDDEN)
        step(3300, 2.0)
    lab.lose_disk(0)
    lab.lose_disk(2)
    shutil.move("behind", lab.data(2))
    lab.start(0, 2)
    cli("stop", "run", "--without", "n1")
    digest = cli.digest("run")
    lab.start(1)
    wait_until(lambda: list(lab.data(1).glob("*/record/*/*/*.given-up-0")), "n1 has set its ticks aside")
    await_verified(cli, "run")
    if restart:
        lab.cut_power()
        lab.start()
    assert cli.digest("run") == digest
    assert_goes_on_as_its_replay_does(cli, 5000)


@pytest.mark.parametrize("third", ["silent", "retired"])
def test_a_holder_drops_what_it_computed_after_the_backups_of_the_members(cli, third):
    lab = Lab(cli, 4)
    command = in_lock_step(lab, rover_ring(2, 64), ((0, 1), (2, 3)), 6000)
    with robot_until_the_power_fails(lab) as step:
        step(1000, 1.0)
        kill(command)
        for index in (0, 1):  # were n0 down instead, n3 might get its seat
            shutil.copytree(lab.data(index), f"backup{index}", ignore=HIDDEN)
        step(500, 2.0)
    for index in (0, 1):
        lab.lose_disk(index)
        shutil.move(f"backup{index}", lab.data(index))
    if third == "silent":
        lab.start(0, 1, 3)
        cli("stop", "run", "--without", "n2")
        lab.cut_power()
    lab.relist(0, 1, 3)
    lab.start()
    if third == "retired":
        time.sleep(5)  # for the repair
        assert "--without n2" in cli("stop", "run", status=1).stderr
        cli("stop", "run", "--without", "n2")
    with promise():
        assert_goes_on_as_its_replay_does(cli, 2000)


def lose_the_logs_of_an_extension(cli, ending, homes=((0, 1), (2, 3))):
    """n0 is left with the run's older end, and n3 with what it computed after that. All are down."""
    lab = Lab(cli, 4)
    command = in_lock_step(lab, rover_ring(2, 64), homes, 1000 if ending == "finished" else 6000)
    with myelin.connect("run") as robot:
        robot.step(1000, {"range": [1.0] * 32})
        robot.saved()
    if ending == "stopped":
        cli("stop", "run")
    command.process.wait(PATIENCE_S)
    await_verified(cli, "run")
    time.sleep(1)  # for the nodes to store the end
    shutil.copytree(lab.data(0), "behind", ignore=HIDDEN)
    shutil.copytree(lab.data(2), "without-log", ignore=shutil.ignore_patterns(".*", "input-log"))
    command = cli.start("resume", "run", "--ticks", 6000)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "it has resumed")
    kill(command)
    with robot_until_the_power_fails(lab) as step:
        step(100, 2.0)
        time.sleep(2)
    for index in range(3):
        lab.lose_disk(index)
    shutil.move("behind", lab.data(0))
    return lab


def await_the_repair(lab):
    lab.start()
    await_verified(lab.myelin, "run")
    within(5, lambda: lab.with_role("run", "input_leader"))  # among the repair's copies


@pytest.mark.parametrize("ending", ["finished", "stopped"])
def test_a_holder_drops_what_it_computed_in_an_extension_whose_logs_are_lost(cli, ending):
    await_the_repair(lose_the_logs_of_an_extension(cli, ending))
    with promise():
        assert_goes_on_as_its_replay_does(cli, 2000)


@pytest.mark.parametrize("away", [[3], [1, 3]], ids=["alone", "with a member"])
def test_a_holder_that_is_away_at_the_resume_drops_a_lost_extension(cli, away):
    lab = lose_the_logs_of_an_extension(cli, "finished")
    shutil.move("without-log", lab.data(2))  # or the repair would copy n3's ticks there
    await_the_repair(lab)
    time.sleep(3)  # for the copies to be admitted
    for index in away:
        lab.kill(index)
    resume = cli.start("resume", "run", "--ticks", 2000, *without(*(away if 1 in away else ())))
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "it has resumed")
    lab.start(*away)
    wait_until(lambda: 3 in lab.holders("run") and not cli.status("run")["degraded"], "n3 is back")
    with promise():
        with contextlib.suppress(myelin.RunError), myelin.connect("run") as robot:
            robot.step(1000, {"range": [0.3] * 32})
        assert resume.process.wait(PATIENCE_S) == 0
        cli("replay", "run", "--out", "replay")
        assert cli.digest("replay") == cli.digest("run")


def test_resume_refuses_what_a_module_took_in_until_a_stop_gives_that_up(cli):
    await_the_repair(lose_the_logs_of_an_extension(cli, "stopped", homes=((2, 3), (0, 1))))
    for _ in range(2):
        refusal = cli("resume", "run", "--ticks", 2000, status=1).stderr
        assert "the input log lacks ticks 1000 to" in refusal
    with promise():
        assert "have been set aside" in cli("stop", "run").stderr
        assert_goes_on_as_its_replay_does(cli, 2000)


def test_a_local_run_refuses_spikes_that_followed_from_lost_samples(cli):
    """The module that took the samples in is back at the older end too."""
    text = rover_ring(2, 64)
    for index, homes in enumerate(('["node0", "node1"]', '["node2", "node3"]')):
        text = text.replace(f'name = "m{index}"\n', f'name = "m{index}"\nnodes = {homes}\n')
    start = ["run", cli.write(text), "--out", "run", "--nodes", 4, "--pace", "lockstep"]
    for words, value in ((start, 1.0), (["resume", "run"], 2.0)):
        cli.start(*words, "--ticks", 6000)
        wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "it runs")
        robot = myelin.connect("run")
        robot.step(500, {"range": [value] * 32})
        robot.saved()
        cli.end_all()
        robot.close(flush=False)
        if words == start:
            shutil.copytree("run/nodes", "behind", ignore=HIDDEN)
    for index in range(4):
        for older in Path("behind").glob(f"node{index}/*/input-log" if index > 1 else f"node{index}"):
            present = Path("run/nodes") / older.relative_to("behind")
            shutil.rmtree(present)
            shutil.move(older, present)
    resume = cli.start("resume", "run", "--ticks", 2000)
    with promise():
        assert within(20, lambda: resume.process.poll() == 1)
        assert "have been set aside" in cli("stop", "run").stderr
        assert_goes_on_as_its_replay_does(cli, 2000)
