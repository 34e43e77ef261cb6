"""`cluster up` is given a file that lacks a sound member, while that machine is off."""

import os
import shutil
import signal

import pytest
from commands import ENDLESS, attempt, await_verified, kill
from harness import wait_until
from lab import Lab
from stale_nodes import begin_on_first_three
from verdict import promise

pytestmark = pytest.mark.race  # the seats and the holders have to stay where they began


def save_ticks(cli, count):
    saved = cli.wait_for_saved("run", 1)["saved_ticks"]
    return cli.wait_for_saved("run", saved + count)["saved_ticks"]


@pytest.mark.parametrize("backup_is_older", [True, False], ids=["older", "as old"])
def test_a_plain_stop_beside_an_old_disk_keeps_what_a_retired_member_has(cli, backup_is_older):
    lab = Lab(cli, 4)
    lab.relist(0, 1, 2)
    command = begin_on_first_three(lab, ENDLESS, homes=(0, 2))
    wait_until(lambda: lab.has_three_voters("run"), "all three vote")
    kill(command)
    if backup_is_older:
        lab.kill(0)
        shutil.copytree(lab.data(0), "backup")
        lab.start(0)
        await_verified(cli, "run")
        wait_until(lambda: lab.has_three_voters("run"), "n0 votes again")
        # The log of n1 is to know that n0 has synced ticks which the backup lacks.
        wait_until(lambda: lab.holders("run") == [0, 2], "the module is at home")
        save_ticks(cli, 1000)
        lab.kill(1)
    else:
        lab.kill(1)
        lab.signal(signal.SIGSTOP, 0)
        os.waitid(os.P_PID, lab.nodes[0].process.pid, os.WSTOPPED)
        shutil.copytree(lab.data(0), "backup")
        lab.signal(signal.SIGCONT, 0)
    saved = save_ticks(cli, 2000)
    lab.cut_power()
    lab.lose_disk(0)
    shutil.move("backup", lab.data(0))
    lab.start(0, 1)
    lab.relist(0, 1, 3)
    lab.start(3)
    cli("cluster", "up", lab.file)
    stop = attempt(cli, "stop", "run")
    with promise():
        assert "--without n2" in stop.stderr or cli.status("run")["saved_ticks"] >= saved
