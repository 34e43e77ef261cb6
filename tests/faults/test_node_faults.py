"""Nodes are killed, paused and slowed, during bursts."""

import os
import random
import re
import signal
import time

import pytest
import witness
from harness import wait_until
from history import tick_of
from rig import PAUSE_S, indices, lose_disk

both_copy_counts = pytest.mark.parametrize("copies", [1, 2])


@both_copy_counts
def test_each_role_is_killed_and_comes_back(launch, copies):
    rig = launch("cluster", 4, copies)
    for role in ["leader", "outsider", "follower"]:
        victim = rig.node(role)
        rig.until_burst()
        rig.cluster.kill(victim)
        rig.until_missed(victim)
        rig.until_saving()
        rig.until_whole(without=[victim])
        rig.cluster.start(victim)
        rig.until_whole()
    rig.finish()


@pytest.mark.parametrize(
    ("role", "nodes", "copies"), [("leader", 3, 2), ("leader", 4, 1), ("follower", 4, 2), ("outsider", 4, 1)]
)
def test_pause(launch, role, nodes, copies):
    rig = launch("cluster", nodes, copies)
    victim = rig.node(role)
    rig.until_burst()
    with rig.paused(rig.pid(victim)):
        rig.until_missed(victim)
        rig.until_saving()
    rig.finish()


@both_copy_counts
def test_slow_leader_and_then_slow_outsider(launch, copies):
    rig = launch("cluster", 4, copies)
    for role in ["leader", "outsider"]:
        rig.slow_down(rig.node(role))
    rig.finish()


def test_a_slow_node_is_named_with_a_reason_and_loses_its_modules(launch):
    rig = launch("cluster", 4, 2)
    victim = rig.node("outsider")

    def replaced():
        rig.slow_down(victim, 1)
        return not rig.status()["nodes"][victim]["computes"] and re.search(
            rf"n{victim} failed: too slow: it \w+ module \w+ later", rig.log()
        )

    wait_until(replaced, "the slow node is replaced")
    rig.finish()


def test_everything_crashes_while_a_copy_trails_and_its_twin_is_lost(launch):
    """What a trailing copy has saved is partly its own work, and partly its twin's blocks and checkpoints."""
    rig = launch("local", 4, 2)
    slow, twin = rig.holders("hidden")[:2]
    rig.until_burst(not_before=2000)
    rig.slow_down(slow, 1.5, period_s=0.15)
    rig.crash_everything()
    assert "rebuilt from each holder's disk" in rig.myelin("verify", "run", "--rebuild").stdout
    lose_disk(rig.data(twin))
    rig.resume()
    rig.finish()


@both_copy_counts
def test_a_large_module_trails_moves_and_loses_a_disk(launch, copies):
    """A copy that is a little behind takes blocks alone, and one that is far behind a checkpoint too."""
    rig = launch("local", 4, copies, more_model=witness.LARGE_MODULE)
    slow = rig.holders("large")[0]
    for pause_s in [0.2, 0.65]:
        with rig.paused(rig.pid(slow), at_least_s=pause_s):
            pass
        rig.until_saving(100)
    rig.until_burst()
    os.kill(rig.pid(slow), signal.SIGKILL)
    rig.until_saving()
    rig.until_whole()
    slow, twin = rig.holders("large")[:2]
    rig.slow_down(slow, 0.6, period_s=0.15)
    rig.crash_everything()
    assert "rebuilt from each holder's disk" in rig.myelin("verify", "run", "--rebuild").stdout
    lose_disk(rig.data(twin))
    rig.resume()
    rig.finish()


@pytest.mark.parametrize(("fault", "copies"), [("kill", 1), ("pause", 2)])
def test_relays_fail_on_a_lossy_network(launch, fault, copies):
    """Of 12 nodes, three report through one of the six others outside the log. Nothing tells which."""
    rig = launch("cluster", 12, copies, network=["--link-loss", 5, "--link-delay", "0.2+1"])
    for victim in sorted(set(range(12)) - indices(rig.status(), "input_log")):
        if fault == "kill":
            rig.cluster.kill(victim)
            rig.until_saving(100)
            rig.cluster.start(victim)
        else:
            with rig.paused(rig.pid(victim), at_least_s=1):
                rig.until_saving(100)
        rig.until_saving(100)
    rig.finish()


@both_copy_counts
def test_killed_again_and_again_while_it_recovers(launch, copies):
    rig = launch("cluster", 3, copies)
    victim = rig.node("leader")
    rig.until_burst(not_before=4096)
    for lives_s in [0, 0.01, 0.03, 0.1, 0.3, 1]:
        rig.cluster.kill(victim)
        rig.cluster.start(victim)
        time.sleep(lives_s)
    rig.finish()


@both_copy_counts
def test_the_other_holder_dies_while_the_first_is_being_replaced(launch, copies):
    rig = launch("cluster", 5, copies)
    first, second = rig.holders("exit")[:2]
    rig.until_burst(not_before=4096)
    rig.cluster.kill(first)
    rig.status_once(
        lambda status: sum("exit" in node["modules"] for node in status["nodes"] if node["up"]) > 1,
        "there is a new holder",
    )
    rig.cluster.kill(second)
    rig.cluster.start(first, second)
    rig.finish()


@both_copy_counts
def test_both_holders_die_at_once_twice(launch, copies):
    rig = launch("cluster", 5, copies)
    for module, down_s in [("hidden", 0), ("thalamus0", 2)]:
        holders = rig.holders(module)
        rig.until_burst()
        rig.cluster.kill(*holders)
        time.sleep(down_s)
        rig.cluster.start(*holders)
        rig.until_saving()
        rig.until_whole()
    rig.finish()


def test_status_names_a_module_whose_holders_are_both_down(launch):
    rig = launch("cluster", 5, 2)
    rig.until_saving()
    members = indices(rig.status(), "input_log")
    module = min([*witness.TALLY, "tally"], key=lambda name: len(members & set(rig.holders(name))))
    holders = rig.holders(module)
    with rig.paused(rig.command.pid, at_least_s=0):  # or it might recompute the module first
        rig.cluster.kill(*holders)
        status = rig.status_once(
            lambda status: f"module {module} has 0 of" in str(status["degraded"]), "it is named"
        )
    assert status["waiting"]["for"] == "a computing copy"
    assert all(status["waiting"]["module"] in status["nodes"][index]["modules"] for index in holders)
    rig.cluster.start(*holders)
    rig.finish()


def test_the_run_waits_for_a_paused_module_and_reports_the_overruns(launch):
    rig = launch("cluster", 5, 2)
    rig.until_saving()  # in the first 256 ticks, a new holder can recompute a module from its senders alone
    pids = [rig.pid(index) for index in rig.holders("hidden")]
    with rig.paused(*pids):
        pass
    evidence = rig.finish()
    # A pause can only make ticks later, so this holds on any machine.
    late_ms = [
        (tick_of(row), float(row.split(",")[2])) for row in evidence.record["overruns"] if "exit" in row
    ]
    assert max(lateness for _, lateness in late_ms) > PAUSE_S * 900
    assert len(late_ms) > PAUSE_S * 900


@both_copy_counts
def test_machines_are_lost_for_good_until_two_are_left(launch, copies):
    rig = launch("cluster", 6, copies)
    lost = []
    for role in ["leader", "outsider", "follower", "leader"]:
        rig.until_burst(not_before=4096)
        lost.append(rig.node(role))
        rig.cluster.kill(lost[-1])
        rig.until_whole(without=lost)
    rig.finish(without=lost)


@pytest.mark.parametrize(
    ("copies", "whole_brain"), [(1, False), (2, False), pytest.param(2, True, marks=pytest.mark.whole_brain)]
)
def test_overlapping_faults(launch, copies, whole_brain):
    rig = launch("cluster", 5, copies, whole_brain)
    draw = random.Random(copies + 2 * whole_brain)
    for _ in range(8):
        *killed, slowed = draw.sample(range(5), draw.randint(2, 4))
        rig.cluster.kill(*killed)
        rig.slow_down(slowed, draw.uniform(0, 1.2))
        rig.cluster.start(*killed)
        time.sleep(draw.uniform(0, 1))
    rig.finish()


@both_copy_counts
def test_local_nodes_are_killed_and_paused(launch, copies):
    rig = launch("local", 4, copies)
    for role in ["leader", "outsider"]:
        pid = rig.pid(rig.node(role))
        rig.until_burst()
        os.kill(pid, signal.SIGKILL)
        rig.until_saving()
        rig.until_whole()
    with rig.paused(rig.pid(rig.node("leader"))):
        rig.until_saving()
    rig.finish()


def test_a_finished_record_outlives_further_losses_and_a_replay_outlives_kills(launch):
    rig = launch("cluster", 5, 2)
    myelin = rig.myelin
    rig.until_burst(not_before=5000)
    rig.finish()
    digest = myelin.digest("run")
    lost = []
    for _ in range(2):
        lost.append(rig.node("leader"))
        rig.cluster.kill(lost[-1])
        rig.until_whole(without=lost)
        rig.until_verified()
        assert myelin.digest("run") == digest

    replay = myelin.start(
        "replay", "run", "--out", "again", "--nodes", 4, "--threads", 1, "--link-delay", 0.5
    )
    for node in myelin.wait_for_saved("again", 100)["nodes"][:2]:
        os.kill(node["pid"], signal.SIGKILL)
    replay.wait()
    assert myelin.digest("again") == digest
