"""Everything stops at once, or the command does."""

import os
import signal
import time

import pytest
from rig import copy_disks, lose_disk


@pytest.mark.parametrize(("gone", "copies"), [(None, 1), ("leader", 2), ("follower", 1), ("outsider", 2)])
def test_every_machine_crashes(launch, gone, copies):
    rig = launch("cluster", 4, copies)
    for lose_one in [False, gone is not None]:
        lost = [rig.node(gone)] if lose_one else []
        rig.until_burst()
        rig.crash_everything()
        rig.cluster.start(*(index for index in range(4) if index not in lost))
        rig.resume(without=[] if gone == "outsider" else lost)
        rig.until_saving()
        rig.until_whole(without=lost)
    rig.finish(without=lost)


def test_every_machine_crashes_while_one_is_already_lost(launch):
    rig = launch("cluster", 4, 2)
    lost = rig.node("leader")
    rig.until_burst(not_before=4096)
    rig.cluster.kill(lost)
    rig.until_saving(100)
    rig.crash_everything()
    rig.cluster.start(*(index for index in range(4) if index != lost))
    rig.resume(without=[lost])
    rig.finish(without=[lost])


def test_every_machine_crashes_again_during_the_resume(launch):
    rig = launch("cluster", 3, 2)
    rig.until_burst()
    for lives_s in [0.02, 0.1, 0.3, 0.5, 0.7, 0]:
        rig.crash_everything()
        rig.cluster.start()
        rig.resume()
        time.sleep(lives_s)
    rig.finish()


def test_one_of_three_is_lost_and_another_restarts(launch):
    """The restarted one cannot show that its disk is not old, so it takes a `resume` to go on."""
    rig = launch("cluster", 3, 2)
    rig.until_burst()
    rig.cluster.kill(0)
    rig.until_saving()
    rig.cluster.kill(1)
    rig.cluster.start(1)
    rig.command.process.kill()
    rig.command.process.wait()
    rig.resume(without=[0])
    rig.finish(without=[0])


def test_every_node_crashes_but_the_command_lives(launch):
    rig = launch("cluster", 4, 2)
    rig.until_burst()
    rig.cluster.kill()
    time.sleep(1)
    rig.cluster.start()
    rig.finish()


@pytest.mark.parametrize("copies", [1, 2])
def test_what_readers_saw_is_on_either_disk(launch, copies, tmp_path):
    rig = launch("local", 3, copies)
    myelin = rig.myelin
    rig.until_burst(not_before=5000)
    seen = rig.newest("reader:hashes") + 1
    rig.crash_everything()
    assert myelin.status("run")["saved_ticks"] >= seen
    assert "rebuilt from each holder's disk" in myelin("verify", "run", "--rebuild").stdout

    digest = myelin("digest", "run", "--to", seen).stdout
    for index in range(3):
        copy_disks(tmp_path / "run", tmp_path / f"without{index}")
        lose_disk(tmp_path / f"without{index}" / "nodes" / f"node{index}")
        assert myelin("digest", f"without{index}", "--to", seen).stdout == digest
    lose_disk(rig.data(copies))
    rig.resume()
    rig.finish()


@pytest.mark.parametrize("where", ["local", "cluster"])
def test_the_command_dies_and_then_a_node(launch, where):
    rig = launch(where, 4, 2)
    rig.until_burst()
    rig.command.process.kill()
    rig.until_saving()
    victim = rig.node("leader")
    os.kill(rig.pid(victim), signal.SIGKILL)
    rig.until_saving()
    rig.until_whole(without=[victim])
    rig.resume()
    rig.command.wait_for("saved ")
    rig.finish(without=[victim] if rig.cluster else [])


@pytest.mark.parametrize("copies", [1, 2])
def test_ctrl_c_while_the_leader_is_paused(launch, copies):
    rig = launch("local", 4, copies)
    pid = rig.pid(rig.node("leader"))
    rig.until_burst()
    os.kill(pid, signal.SIGSTOP)
    os.killpg(rig.command.pid, signal.SIGINT)
    assert "myelin resume" in rig.command.wait(status=1)
    assert rig.myelin.processes() == {}
    rig.resume()
    rig.finish()
