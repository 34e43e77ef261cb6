"""Commands work with few descriptors, with nodes that are down, and on folders of any mode or name."""

import os
from pathlib import Path

import pytest
from commands import QUICK, attempt, under
from lab import ON_CLUSTER, Lab
from models import cells
from small_models import placed, rover_ring, small_learner
from verdict import promise


def test_gather_and_fork_have_descriptors_for_a_large_cluster(cli):
    size = 25
    Lab(cli, size).start()
    limited = under(cli, "prlimit", "--nofile=160:")  # as 1,024 is to 160 nodes
    sources = cells("p", 4, "SpikeSourcePoisson", rate=20.0)
    model = "".join(placed(f"m{index}", (index, (index + 1) % size), sources) for index in range(size))
    limited.run(cli.write(model), "parent", 640, *ON_CLUSTER)

    gather = attempt(limited, "gather", "parent", "--out", "gathered")
    fork = attempt(
        limited, "fork", "parent", "--at", 640, "--ticks", 704, "--out", "fork", "--pace", "off", *ON_CLUSTER
    )
    with promise():
        assert gather.returncode == 0, gather.stderr
        assert fork.returncode == 0, fork.stderr


@pytest.mark.parametrize(
    "command",
    [("replay", "run", "--out", "again", *ON_CLUSTER), ("resume", "half", "--ticks", 3000)],
    ids=["new", "resumed"],
)
def test_a_replay_starts_the_nodes(cli, command):
    lab = Lab(cli)
    lab.launch_with(cli.program)
    cli.run(cli.write(rover_ring(3)), "run", 3000, *ON_CLUSTER)
    cli("replay", "run", "--out", "half", "--ticks", 1024, *ON_CLUSTER)
    cli("cluster", "down", lab.file)

    result = attempt(cli, *command)
    with promise():
        assert result.returncode == 0, result.stderr


@pytest.mark.usefixtures("ordinary_user")
def test_a_read_only_run_can_be_gathered(cli):
    cli("run", cli.write(small_learner()), "--out", "run", "--ticks", 1000, *QUICK)
    for path in [Path("run"), *Path("run").rglob("*")]:
        path.chmod(path.stat().st_mode & ~0o222)

    gather = attempt(cli, "gather", "run", "--out", "copy")
    with promise():
        assert gather.returncode == 0, gather.stderr
        assert cli.digest("copy") == cli.digest("run")


def test_a_path_that_is_not_utf8_is_replayed_or_refused(cli):
    cli.folder /= os.fsdecode("café".encode("latin-1"))
    cli.folder.mkdir()
    run = attempt(cli, "run", cli.write(small_learner()), "--out", "run", "--ticks", 500, *QUICK)
    if run.returncode == 2:
        return
    assert run.returncode == 0, run.stderr

    replay = attempt(cli, "replay", "run", "--out", "again", "--threads", 1)
    with promise():
        assert replay.returncode in (0, 2), replay.stderr
