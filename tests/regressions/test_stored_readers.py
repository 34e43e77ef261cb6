"""Readers of a local run's disks get every tick that one of them has."""

import subprocess
from pathlib import Path

import pytest
from commands import QUICK, attempt, run_id
from harness import PATIENCE_S
from small_models import ring
from verdict import promise


def test_a_reader_goes_on_while_its_run_is_resumed(cli):
    # Far more than a pipe and the reader's buffers hold, and all of it still in the module logs.
    cli("run", cli.write(ring(3, 40_000)), "--out", "run", "--ticks", 4000, *QUICK)
    lines = cli.export("run", "spikes").count("\n")
    export = cli.start("export", "run", "spikes", "--to", 4000, stdout=subprocess.PIPE)
    with export.process.stdout as rows:
        assert rows.readline()
        cli("resume", "run", "--ticks", 4050)
        read = 1 + sum(1 for _ in rows)
    with promise():
        assert (export.process.wait(PATIENCE_S), read) == (0, lines), export.stderr()


@pytest.mark.usefixtures("ordinary_user")
@pytest.mark.parametrize("part", [".", "{run}", "{run}/module-log"])
def test_one_unreadable_folder_hides_nothing_of_a_local_run(cli, part):
    cli("run", cli.write(ring(3)), "--out", "run", "--ticks", 1000, *QUICK)
    digest = cli.digest("run")
    for node in range(3):
        folder = Path(f"run/nodes/node{node}", part.format(run=run_id(cli, "run")))
        folder.chmod(0)
        results = [
            attempt(cli, "digest", "run"),
            attempt(cli, "status", "run"),
            attempt(cli, "gather", "run", "--out", f"gathered{node}"),
            attempt(cli, "fork", "run", "--at", 1000, "--ticks", 1100, "--out", f"fork{node}", *QUICK),
        ]
        folder.chmod(0o755)
        with promise():
            assert [each for each in results if each.returncode != 0] == []
            assert results[0].stdout == cli.digest(f"gathered{node}") == digest
