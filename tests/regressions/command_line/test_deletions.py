"""`delete` beside disks that hang, and on file systems that keep a removed file while it is open."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from bad_disks import inject, with_fault
from commands import attempt, await_verified, run_id, saved_if_any, within
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab
from robots import start_run
from small_models import pacemaker, ring
from verdict import promise


@pytest.fixture
def on_fuse(cli):
    """on_fuse(name) makes that folder, on a FUSE file system of its own."""
    mounted = []

    def mount(name):
        if not shutil.which("bindfs") or os.geteuid() != 0:
            pytest.skip("this needs bindfs and root")
        folder, behind = cli.folder / name, cli.folder / f"behind-{name}"
        folder.mkdir()
        behind.mkdir()
        if subprocess.run(["bindfs", behind, folder], check=False).returncode != 0:
            pytest.skip("this machine cannot mount FUSE file systems")
        mounted.append(folder)

    yield mount
    cli.end_all()
    for folder in mounted:
        subprocess.run(["umount", "--lazy", folder], check=False)


def copies_of(lab, run):
    folders = {index: lab.data(index) / run_id(lab.myelin, run) for index in lab.listed}
    return {index: folder for index, folder in folders.items() if (folder / "setup").exists()}


def test_a_cluster_on_fuse_deletes_a_run_whose_files_are_open(cli, on_fuse):
    for index in range(3):
        on_fuse(f"data{index}")
    lab = Lab(cli).start()
    cli.run(cli.write(ring()), "run", 500, *ON_CLUSTER)
    await_verified(cli, "run")
    copies = list(copies_of(lab, "run").values())

    with open(copies[0] / "setup"), open(copies[1] / "setup"):  # as a backup would
        delete = attempt(cli, "delete", "run", "--yes")
    with promise():
        assert delete.returncode == 0, delete.stderr
        assert within(PATIENCE_S, lambda: not any(copy.exists() for copy in copies))


def test_a_local_delete_names_a_removed_file_that_is_still_open(cli):
    cli.run(cli.write(ring()), "run", 100)
    hidden = Path("run/nodes/node0", run_id(cli, "run"), ".nfs000000000000000100000001")
    hidden.parent.mkdir(parents=True, exist_ok=True)
    hidden.touch()
    with promise():
        assert f"{hidden} stays while a program has it open" in cli("delete", "run", "--yes").stderr


def test_a_delete_names_a_disk_that_hangs_in_the_midst_of_it(cli):
    lab = Lab(cli).start()
    cli.run(cli.write(ring()), "run", 500, *ON_CLUSTER)
    await_verified(cli, "run")
    hung, copy = copies_of(lab, "run").popitem()
    fault = inject(cli, lab.nodes[hung], "unlinkat,?rmdir", "delay_enter=1000s")

    delete = attempt(cli, "delete", "run", "--yes")
    fault.signal(signal.SIGKILL)
    with promise():
        assert delete.returncode == 0, delete.stderr
        assert f"once they are back from: n{hung}" in delete.stderr
        assert within(PATIENCE_S, lambda: not copy.exists())


def test_a_long_deletion_does_not_hold_up_the_live_run(cli):
    lab = Lab(cli)
    lab.start_under(with_fault(cli, "unlinkat,?rmdir", "delay_enter=500ms"))
    cli.run(cli.write(ring()), "old", 500, *ON_CLUSTER)
    await_verified(cli, "old")
    old = run_id(cli, "old")
    start_run(cli, pacemaker(), "--pace", "off")
    cli.wait_for_saved("run", 500)
    for index in lab.listed:
        for number in range(1000):
            (lab.data(index) / old / "bulk" / str(number)).mkdir(parents=True)

    cli.start("delete", "old", "--yes")
    marks = [lab.data(index) / "deleted" / old for index in lab.listed]
    wait_until(lambda: all(mark.exists() for mark in marks), "all nodes are deleting")
    goal = cli.wait_for_saved("run", 500)["saved_ticks"] + 34_000  # more than a tail holds
    with promise():
        assert within(PATIENCE_S, lambda: saved_if_any(cli, "run") >= goal)
