"""A long run keeps snapshots unasked, and a fork from anywhere recomputes only the ticks since one."""

import myelin
import pytest
from commands import QUICK, WHOLE
from small_models import paged_learner, ring, sensor

TICKS = 260_000  # even the smallest model has a snapshot by then


def snapshots_in(cli, run):
    return list(cli.folder.glob(f"{run}/nodes/*/*/snapshots/*/*"))


@pytest.mark.parametrize("model", [ring(2, 32), paged_learner(300, 0.2)], ids=["static", "in pages"])
def test_a_late_fork_needs_no_scratch_run(cli, model):
    cli("run", cli.write(model), "--out", "run", "--ticks", TICKS, *QUICK, *WHOLE)
    assert snapshots_in(cli, "run")
    at = TICKS - 20_001
    said = cli("fork", "run", "--at", at, "--ticks", at + 1000, "--out", "fork", *QUICK, *WHOLE).stderr
    assert "would spare that" not in said
    assert cli.digest("fork") == cli("digest", "run", "--to", at + 1000).stdout
    assert cli.report("fork")["spikes"] == cli.export("fork", "spikes").count("\n") - 1
    cli("verify", "fork", "--rebuild")


def test_a_late_fork_finds_its_samples(cli):
    cli.write(ring(2, 32) + sensor("s", "m0", channels=2))
    command = cli.start("run", "model.toml", "--out", "run", "--ticks", TICKS, "--pace", "lockstep")
    cli.wait_for_saved("run", 0)
    with myelin.connect("run") as run:
        for index in range(TICKS // 5000):
            run.step(5000, {"s": [index % 7 / 20, 0.1]})
    command.wait()
    said = cli("fork", "run", "--at", TICKS - 9001, "--ticks", TICKS - 9001, "--out", "fork", *QUICK).stderr
    assert "would spare that" not in said
    assert cli.digest("fork") == cli("digest", "run", "--to", TICKS - 9001).stdout


def test_they_can_be_declined_and_are_not_gathered(cli):
    cli("run", cli.write(ring(2, 32)), "--out", "without", "--ticks", TICKS, "--no-default-snapshots", *QUICK)
    assert not snapshots_in(cli, "without")
    cli("run", "model.toml", "--out", "run", "--ticks", TICKS, "--snapshot-at", TICKS - 64, *QUICK)
    cli("gather", "run", "--out", "gathered")
    assert len(snapshots_in(cli, "gathered")) == 4  # of each module, that one and the end
    said = cli("fork", "gathered", "--at", TICKS - 64, "--ticks", TICKS, "--out", "fork", *QUICK).stderr
    assert "recomputing" not in said
    assert cli.digest("fork") == cli.digest("without")


def test_a_fork_in_other_parts_is_not_advised_to_keep_a_snapshot(cli):
    cli("run", cli.write(ring(2, 32)), "--out", "run", "--ticks", 200, "--snapshot-at", 128, *QUICK, *WHOLE)
    said = cli("fork", "run", "--at", 128, "--ticks", 200, "--out", "fork", "--split", 2, *QUICK).stderr
    assert "recomputing ticks 0 to 127; no snapshot fits, since --split" in said
    assert cli.digest("fork") == cli.digest("run")
