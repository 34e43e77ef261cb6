"""An outcome file that cannot be read is named, and holds up nothing that can do without it."""

from pathlib import Path

import pytest
from commands import ENDLESS, QUICK, attempt
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import pacemaker
from verdict import promise

pytestmark = pytest.mark.usefixtures("ordinary_user")


def test_stop_replaces_an_outcome_that_cannot_be_read(cli):
    lab = Lab(cli).start()
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", 500, *ON_CLUSTER)
    (outcome,) = wait_until(lambda: list(lab.data(0).glob("*/outcome")), "n0 has stored the end")
    cli.start("resume", "run", "--ticks", ENDLESS)
    cli.wait_for_saved("run", 1000)
    lab.cut_power()
    outcome.chmod(0)
    lab.start(0)

    stop = attempt(cli, "stop", "run", "--without", "n1", "--without", "n2")
    with promise():
        assert stop.returncode == 0, stop


def test_commands_name_the_unreadable_outcomes_of_a_gathered_run(cli):
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", 100, *QUICK)
    cli("gather", "run", "--out", "gathered")
    for outcome in Path("gathered").glob("nodes/*/*/outcome"):
        outcome.chmod(0)

    with promise():
        for command in ("digest", "stop"):
            assert "outcome: Permission denied" in cli(command, "gathered", status=1).stderr
        assert cli("verify", "gathered", status=1).stdout.count("outcome: Permission denied") == 3
