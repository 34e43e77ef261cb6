"""A run is found, and finds its cluster, however the paths were spelt."""

import copy
import json
from pathlib import Path

import myelin
import pytest
from commands import attempt
from lab import ON_CLUSTER, Lab
from small_models import pacemaker
from verdict import promise


@pytest.mark.parametrize("release", ["this", "earlier"])
def test_a_run_finds_its_cluster_without_the_folder_that_it_was_started_in(cli, release):
    Lab(cli).start()
    below = copy.copy(cli)
    below.folder = cli.folder / "monday"
    below.folder.mkdir()
    below.run(below.write(pacemaker()), "run", 100, "--cluster", "../cluster.toml")
    digest = cli.digest("monday/run")
    if release == "earlier":
        manifest = json.loads(Path("monday/run/run.json").read_text())
        manifest["key_file"] = f"{below.folder}/../cluster.key"
        manifest["options"]["cluster"] = f"{below.folder}/../cluster.toml"
        Path("monday/run/run.json").write_text(json.dumps(manifest))
    Path("archive").mkdir()
    Path("monday").rename("archive/monday")
    if release == "this":
        Path("monday").symlink_to("archive/monday")

    now = attempt(cli, "digest", "archive/monday/run")
    with promise():
        assert now.stdout == digest, now


def test_a_run_follows_its_cluster_file_to_a_renamed_key(cli):
    lab = Lab(cli).start()
    digest = cli.digest(cli.run(cli.write(pacemaker()), "run", 100, *ON_CLUSTER))
    Path("cluster.key").rename("lab.key")
    lab.write(lab.file, "lab.key")

    now = attempt(cli, "digest", "run")
    with promise():
        assert now.stdout == digest, now


def test_python_leaves_a_linked_folder_as_the_system_does(cli):
    Path("far/scripts").mkdir(parents=True)
    Path("scripts").symlink_to("far/scripts")
    cli.run(cli.write(pacemaker()), "far/run", 100, "--threads", 1)
    cli.run("model.toml", "run", 200, "--threads", 1)

    myelin.replay("scripts/../run", "again", threads=1)
    with promise():
        assert cli.digest("again") == cli.digest("scripts/../run")
