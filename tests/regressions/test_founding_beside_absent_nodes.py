"""A new input log that was founded without one node leaves the run as readable as it was."""

import pytest
from commands import ENDLESS, attempt, saved_if_any, within
from lab import Lab
from stale_nodes import begin_on_first_three
from test_one_bad_disk import start_with_full_disk
from verdict import promise


def halt(cli, size):
    lab = Lab(cli, size)
    begin_on_first_three(lab, ENDLESS)
    cli.wait_for_saved("run", 800)
    lab.cut_power()
    return lab


@pytest.mark.parametrize("outsider", ["retired", "down"])
def test_a_stop_beside_a_full_disk_and_an_absent_outsider_leaves_the_run_readable(cli, outsider):
    lab = halt(cli, 4)
    if outsider == "retired":
        lab.relist(0, 1, 2)
    lab.start(0, 2)
    start_with_full_disk(lab, 1)
    end = saved_if_any(cli, "run") + 3000
    for command in (["stop", "run"], ["digest", "run"], ["resume", "run", "--ticks", end]):
        result = attempt(cli, *command)
        with promise():
            assert result.returncode == 0, result.stderr


def test_a_member_that_missed_a_founding_brings_no_doubt_when_it_returns(cli):
    lab = halt(cli, 3)
    lab.start(1, 2)
    cli("stop", "run")
    cli("resume", "run", "--ticks", cli.status("run")["saved_ticks"] + 1500)
    lab.cut_power()
    lab.start(0, 2)
    with promise():
        assert not within(12, lambda: attempt(cli, "digest", "run").returncode != 0)
