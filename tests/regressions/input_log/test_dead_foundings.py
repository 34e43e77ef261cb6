"""Nodes that come back with an earlier history, or with a founding that came to nothing, change no tick."""

import shutil
import time

from bad_disks import inject
from commands import ENDLESS, attempt, await_verified, begin, retry, run_id, saved_if_any
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab, without
from small_models import ring
from stale_nodes import begin_on_first_three, extend_and_lose, finished_at_1000, with_n2_written_off
from test_one_bad_disk import start_with_full_disk
from verdict import promise

TIME_TO_REPAIR = 10


def test_the_repair_does_not_spread_a_founding_that_died(cli):
    lab = Lab(cli).start()
    cli.start("run", cli.write(ring(2)), "--out", "run", "--ticks", ENDLESS, *ON_CLUSTER)
    cli.wait_for_saved("run", 500)
    lab.cut_power()
    lab.start(0, 1)
    # Whichever is to have the first seed dies with the new setup, and the old log.
    for index in (0, 1):
        earlier = lab.data(index) / run_id(cli, "run") / "input-log-earlier"
        inject(cli, lab.nodes[index], "mkdir,mkdirat", "error=EIO:signal=KILL", [earlier])
    begin(cli, "stop", "run", *without(2))
    lab.nodes[0].process.wait(PATIENCE_S)
    lab.cut_power()

    lab.start(1, 2)
    cli("resume", "run", "--ticks", saved_if_any(cli, "run") + 5000, *without(0))
    digest = cli.digest("run")
    cli.run(cli.write(ring(2)), "other", 100, *ON_CLUSTER)
    lab.shut_down()
    lab.start(0)
    time.sleep(TIME_TO_REPAIR)
    lab.start(1, 2)
    time.sleep(TIME_TO_REPAIR)
    read = retry(cli, "digest", "run")
    with promise():
        assert read.stdout == digest, read.stderr


def test_a_founding_beside_a_retired_member_and_a_full_disk_leaves_no_two_to_pass_for_the_run(cli):
    lab = Lab(cli, 4)
    begin_on_first_three(lab, ENDLESS, homes=(0, 1))
    cli.wait_for_saved("run", 800)
    lab.cut_power()
    shutil.copytree("run", "copy")
    lab.relist(0, 1, 3)
    lab.start(0, 3)
    start_with_full_disk(lab, 1)
    end = saved_if_any(cli, "run") + 2000
    resume = attempt(cli, "resume", "run", "--ticks", end, "--without", "n2")
    assert resume.returncode == 0 or "n1" in resume.stderr, resume.stderr
    lab.cut_power()

    lab.relist(0, 1, 2, 3)
    lab.start(1, 2)
    read = attempt(cli, "digest", "copy")
    with promise():
        assert resume.returncode != 0 or read.returncode != 0, "the record is short"


def test_a_node_that_was_moved_does_not_vouch_for_one_that_is_restored(cli):
    lab = finished_at_1000(cli, 3)
    shutil.copytree(lab.data(0), "backup")
    shutil.copytree("run", "folder")
    extend_and_lose(lab, 1)
    shutil.copytree(lab.data(1), "moved")
    digest = cli.digest("run")
    lab.cut_power()
    for index, copy in enumerate(["backup", "moved"]):
        lab.lose_disk(index)
        shutil.move(copy, lab.data(index))

    lab.start(0, 1)
    read = attempt(cli, "digest", "folder")
    with promise():
        assert read.returncode != 0, "the record is short"
    lab.start(2)
    await_verified(cli, "folder")
    with promise():
        assert cli.digest("folder") == digest


def test_a_member_that_was_written_off_saves_nothing_that_the_others_can_overlook(cli):
    lab = with_n2_written_off(cli)
    lab.relist(0, 1, 2, 3)
    lab.start(0, 1, 2)  # without n3, no leader can give away a seat
    resume = cli.start("resume", "run", "--ticks", 4000)
    cli.wait_for_saved("run", 1200)
    wait_until(lambda: resume.process.poll() is not None or lab.has_three_voters("run"), "all three vote")
    lab.kill(1)
    assert resume.process.wait(PATIENCE_S) == 0
    digest = retry(cli, "digest", "run", seconds=1).stdout
    lab.shut_down()

    lab.relist(0, 1, 3)
    lab.start(1, 3)
    read = attempt(cli, "digest", "copy")
    with promise():
        assert digest, "the two that finished the run cannot read it"
        assert read.returncode != 0 or read.stdout == digest, "the record is short"
