"""Machines are added to a cluster and drained from it while its runs go on."""

import json

import myelin
from commands import await_verified, kill
from harness import wait_until
from lab import ON_CLUSTER
from small_models import pacemaker, ring, rover_ring
from test_shared_clusters import SharedLab, occupy, words


def add(lab, index, status=0):
    lab.relist(*lab.listed, index)
    lab.start(index)
    return lab.myelin("cluster", "up", lab.file, status=status).stderr


def drain(lab, index, *options, status=0):
    return lab.myelin("cluster", "drain", lab.file, f"n{index}", *options, status=status).stderr


def remove(lab, index):
    drain(lab, index)
    lab.kill(index)
    lab.lose_disk(index)
    lab.relist(*lab.others(index))


def test_every_machine_of_a_live_run_is_replaced(cli):
    lab = SharedLab(cli, 6).in_zones("abcabc")
    lab.relist(0, 1, 2)
    lab.start()
    cli(*words("stored", 4200, "--pace", "off", model=cli.write(ring(2, 16), "ring.toml")))
    stored = cli.digest("stored")
    cli.write(rover_ring(2, 32))
    command = occupy(cli, "run", "--rover")
    with myelin.connect("run") as kept:
        for old in range(3):
            assert f"n{old + 3} is now a spare" in add(lab, old + 3)
            remove(lab, old)
        replaced = cli.status("run")["saved_ticks"]
        wait_until(lambda: kept.saved() > replaced, "a kept connection sees the run go on")
    accepted = cli.report("run")["inputs_accepted"]
    wait_until(lambda: cli.report("run")["inputs_accepted"] > accepted, "the rover's samples still count")
    assert sorted(lab.with_role("run", "input_log")) == [3, 4, 5]
    cli("stop", "run")
    assert "rover" not in command.wait(1)

    assert cli.digest("stored") == stored
    for run in ("stored", "run"):
        await_verified(cli, run)
        cli("resume", run, "--ticks", cli.status(run)["saved_ticks"] + 200)
    cli("replay", "run", "--out", "again", *ON_CLUSTER)
    cli("gather", "run", "--out", "gathered")
    assert cli.digest("again") == cli.digest("run") == cli.digest("gathered")


def test_a_drain_that_would_cost_a_zone_is_refused(cli):
    lab = SharedLab(cli, 4).in_zones("abcc").start()
    cli.write(pacemaker())
    occupy(cli, "run")
    assert "n9" in drain(lab, 9, status=2)
    refusal = drain(lab, 0, status=1)
    assert "n0 is not drained, and stays in service" in refusal
    assert "zones" in refusal
    assert "drained" not in cli.export("run", "events")


def test_a_drained_node_gets_no_work_until_that_is_undone(cli):
    lab = SharedLab(cli, 4).start()
    cli.write(pacemaker())
    cli(*words("first", 64))
    drained = lab.holders("first")[0]
    drain(lab, drained)
    cli("resume", "first", "--ticks", 128)
    cli(*words("second", 64))
    assert drained not in lab.holders("first")
    assert drained not in lab.nodes_of("second")
    assert "drained" in cli(*words("third", 64, "--nodes", 4), status=1).stderr
    drain(lab, drained, "--undo")
    cli(*words("third", 64, "--nodes", 4))


def test_a_restart_ends_neither_a_drain_nor_its_undoing(cli):
    lab = SharedLab(cli, 4).start()
    cli.write(pacemaker())
    drain(lab, 0)
    lab.kill(0)
    lab.start(0)
    assert "drained" in cli(*words("run", 64, "--nodes", 4), status=1).stderr
    drain(lab, 0, "--undo")
    lab.kill(0)
    lab.start(0)
    cli(*words("run", 64, "--nodes", 4, "--wait"))


def test_a_node_and_a_folder_that_missed_an_addition_learn_of_it(cli):
    lab = SharedLab(cli, 5)
    lab.relist(0, 1, 2)
    lab.start()
    cli.write(pacemaker())
    kill(occupy(cli, "run"))
    lab.kill(2)
    add(lab, 3, status=1)
    wait_until(lambda: 3 in lab.with_role("run", "input_log") and lab.has_three_voters("run"), "n3 votes")
    lab.start(2)
    remove(lab, 3)
    assert sorted(lab.with_role("run", "input_log")) == [0, 1, 2]
    add(lab, 4)
    cli.wait_for_saved("run", cli.status("run")["tick"] + 1100)  # by then its usage is in the input log
    assert json.loads(cli("report", "run", "--json").stdout)["ticks"] > 0
