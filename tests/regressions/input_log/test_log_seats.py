"""Who may sit and vote in the input log, after members were retired or moved and foundings have failed."""

import pytest
from commands import ENDLESS, attempt, saved_if_any
from harness import wait_until
from lab import without
from stale_nodes import extend, finished_at_1000, with_n2_written_off
from verdict import promise


def save_more(cli, ticks):
    goal = wait_until(lambda: saved_if_any(cli, "run"), "the run has a status") + ticks
    cli.wait_for_saved("run", goal)
    return goal


@pytest.mark.parametrize("with_the_others", [True, False])
def test_a_member_that_is_listed_again_under_a_live_command_is_no_longer_written_off(cli, with_the_others):
    lab = with_n2_written_off(cli)
    lab.start(0, 1)
    cli.start("resume", "run", "--ticks", ENDLESS)
    cli.wait_for_saved("run", 1200)
    lab.shut_down()
    lab.relist(0, 1, 2, 3)
    lab.start(*([0, 1, 2] if with_the_others else [0, 1]))
    # Only a live run outlasts the loss of n1: a halted one waits for all three members.
    save_more(cli, 500)
    if not with_the_others:
        lab.start(2)
    lab.nodes[2].wait_for("has caught up and votes")
    lab.kill(1)
    goal = save_more(cli, 1000)
    assert "the members are now 0, 1, 2" in lab.nodes[0].stderr(), "n2 votes, and its mark stands"
    lab.cut_power()

    lab.relist(0, 1, 3)
    lab.start(1, 3)
    stop = attempt(cli, "stop", "copy")
    with promise():
        assert stop.returncode == 1 and "--without n0" in stop.stderr, f"{goal} ticks were saved: {stop}"


def test_a_gathered_run_is_whole_though_its_log_ends_in_a_change_of_members(cli):
    lab = finished_at_1000(cli, 3, homes=(0, 1))
    lab.kill(2)
    extend(cli, 1100, *without(2))
    lab.start(2)
    lab.nodes[2].wait_for("has caught up and votes")
    cli("gather", "run", "--out", "gathered")
    verify = attempt(cli, "verify", "gathered")
    with promise():
        assert verify.returncode == 0, verify.stdout
        assert cli.export("gathered", "inputs") == cli.export("run", "inputs")
        assert cli.digest("gathered") == cli.digest("run")
