"""One node's folder is restored from a backup that has been tried out, and so has a history of its own."""

import shutil

import pytest
from small_models import rover_ring
from verdict import promise


@pytest.mark.parametrize(
    "ends",
    [(1100, 1200), (1100, 5000), (4000, 5000), (3000, 5000)],
    ids=["shorter", "longer", "resumed past the end", "resumed at the end"],
)
def test_a_backup_that_was_resumed_overrules_no_two_disks(cli, ends):
    cli.run(cli.write(rover_ring(2, 64)), "run", 1000, "--rover", "--threads", 1)
    shutil.copytree("run", "backup")
    cli("resume", "run", "--ticks", 3000)
    for ticks in ends:
        cli("resume", "backup", "--ticks", ticks)
    digest = cli.digest("run")
    shutil.rmtree("run/nodes/node0")
    shutil.copytree("backup/nodes/node0", "run/nodes/node0")
    with promise():
        cli("digest", "run", "--to", 3000, status=1)
        assert "two histories" in cli("stop", "run", status=1).stderr
        shutil.rmtree("run/nodes/node0")
        cli("resume", "run", "--ticks", 3000)
        assert cli.digest("run") == digest
