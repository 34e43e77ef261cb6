"""Where the rule for the input log must refuse, where it must not, and the operator's word."""

import contextlib
import json
import shutil
import subprocess
from pathlib import Path

import pytest
from commands import attempt, await_verified, begin, finish, kill, saved_if_any
from lab import ON_CLUSTER, Lab, without
from small_models import ring
from stale_nodes import begin_on_first_three, extend, extend_and_lose, finished_at_1000, readable_record
from verdict import promise


def advice_in(refusal):
    """The words after `myelin` in the command that it says to type."""
    return refusal.stderr.split("`")[-2].split()[1:]


def test_a_restored_disk_takes_no_tick_back_though_no_command_saw_the_later_ticks(cli):
    lab = Lab(cli)
    kill(begin_on_first_three(lab, 60000))
    lab.kill(2)
    shutil.copytree(lab.data(0), "backup", ignore=shutil.ignore_patterns(".*", "module-log"))
    end = saved_if_any(cli, "run") + 2000
    cli.wait_for_saved("run", end + 100)
    before = readable_record(cli, "run", end)
    lab.cut_power()
    lab.lose_disk(0)
    shutil.move("backup", lab.data(0))
    for _ in range(2):  # the second start finds a file that the first has written
        lab.cut_power()
        lab.start(0, 2)
        assert "--without n1" in cli("resume", "run", status=1).stderr
    lab.start(1)
    assert readable_record(cli, "run", end) == before


def test_the_command_that_a_refusal_names_goes_on_without_a_machine(cli):
    lab = finished_at_1000(cli, 3)
    before = readable_record(cli, "run", 1000)
    lab.cut_power()
    lab.lose_disk(1)
    lab.start(0, 1)
    advice = advice_in(cli("resume", "run", "--ticks", 1500, status=1))
    assert advice == ["resume", str(Path("run").resolve()), "--ticks", "1500", "--without", "n2"]
    cli(*advice)
    assert cli.status("run")["saved_ticks"] == 1500
    assert readable_record(cli, "run", 1000) == before
    assert list(lab.data(0).glob("*/input-log-earlier/*-input.log"))


def test_readers_that_cannot_do_without_a_machine_name_the_stop_that_can(cli):
    lab = Lab(cli)
    begin_on_first_three(lab, 60000)
    cli.wait_for_saved("run", 200)
    lab.cut_power()
    lab.lose_disk(1)
    lab.start(0, 1)
    lines = ["digest run", "replay run --out again", "fork run --at 100 --ticks 150 --out fork"]
    digest, replay, fork = map(finish, [begin(cli, *line.split()) for line in lines])
    assert advice_in(digest) == ["stop", "RUN", "--without", "n2"]
    assert advice_in(replay) == advice_in(fork)
    cli(*advice_in(replay))
    for line in lines:
        cli(*line.split())


@pytest.mark.parametrize("then", ["latest", "followed by another"])
def test_a_machine_that_was_given_up_and_comes_back_changes_no_tick(cli, then):
    lab = finished_at_1000(cli, 3)
    lab.kill(2)
    extend(cli, 4500, *without(2))
    lab.cut_power()
    lab.lose_disk(1)
    lab.start(1, 2)
    assert "ticks 1000 to 4499" in cli("stop", "run", "--without", "n0").stderr
    extend(cli, 4500, *without(0))
    before = readable_record(cli, "run", 4500)
    if then != "latest":
        cli.run("model.toml", "next", 100, *ON_CLUSTER)

    lab.start(0)
    for _ in range(10):
        assert readable_record(cli, "run", 4500) == before
    await_verified(cli, "run")
    assert list(lab.data(0).glob("*/record/*/*/*.given-up-*"))
    lab.kill(2)
    assert readable_record(cli, "run", 4500) == before


def test_a_halted_run_has_a_leader_again_only_once_its_lost_member_is_given_up(cli):
    lab = Lab(cli)
    begin_on_first_three(lab, 60000)
    saved = cli.wait_for_saved("run", 500)["saved_ticks"]
    lab.cut_power()
    lab.relist(0, 2)
    lab.start()
    for command in ("digest", "stop"):
        assert "--without n1" in cli(command, "run", status=1).stderr
    cli.start("resume", "run", *without(1))
    lab.leader("run")
    saved = cli.wait_for_saved("run", saved + 500)["saved_ticks"]
    lab.cut_power()
    lab.start()
    lab.leader("run")
    assert cli.status("run")["saved_ticks"] >= saved


def test_a_name_that_the_cluster_lacks_is_refused(cli):
    finished_at_1000(cli, 3)
    for command in ("resume", "stop"):
        assert "no node n7" in cli(command, "run", "--without", "n7", status=2).stderr


@pytest.mark.parametrize("silent", [1, 2, 3])
def test_a_verified_run_reads_and_resumes_without_any_machine_after_one_was_replaced(cli, silent):
    lab = Lab(cli, 4)
    lab.relist(0, 1, 2)
    lab.start()
    digest = cli.digest(cli.run(cli.write(ring()), "run", 1000, *ON_CLUSTER))
    lab.kill()
    lab.relist(1, 2, 3)
    lab.start()
    await_verified(cli, "run")
    lab.kill(silent)
    assert cli.digest("run") == digest
    cli("resume", "run", "--ticks", 1500, *without(silent))
    assert cli("digest", "run", "--to", 1000).stdout == digest


def test_a_node_that_is_moved_with_its_folder_counts_again(cli):
    lab = Lab(cli).start()
    digest = cli.digest(cli.run(cli.write(ring()), "run", 1000, *ON_CLUSTER))
    cli.run("model.toml", "next", 100, *ON_CLUSTER)
    lab.kill(0)
    shutil.copytree(lab.data(0), "moved")
    lab.lose_disk(0)
    shutil.move("moved", lab.data(0))
    lab.start(0)
    await_verified(cli, "run")
    lab.kill(1)
    assert cli.digest("run") == digest


def test_stop_does_not_end_a_run_that_no_node_has(cli):
    lab = finished_at_1000(cli, 3)
    lab.cut_power()
    for index in lab.listed:
        lab.lose_disk(index)
    lab.start()
    manifest = json.loads(Path("run/run.json").read_text())
    for command in ("resume", "stop"):
        assert "no node has the input log" in cli(command, "run", status=1).stderr
    assert json.loads(Path("run/run.json").read_text()) == manifest


def test_gather_through_an_older_folder_needs_no_stop(cli):
    lab = Lab(cli, 4)
    lab.relist(0, 1, 2)
    lab.start()
    cli.run(cli.write(ring()), "run", 1000, *ON_CLUSTER)
    shutil.copytree("run", "older")
    lab.kill()
    lab.relist(0, 1, 3)
    lab.start()
    extend(cli, 2000)
    cli("gather", "older", "--out", "gathered")
    assert cli.digest("gathered") == cli.digest("run")


def test_stop_without_a_machine_makes_an_ended_run_readable(cli):
    lab = finished_at_1000(cli, 3)
    digest = cli.digest("run")
    lab.cut_power()
    lab.lose_disk(1)
    lab.start(0, 1)
    cli(*advice_in(cli("stop", "run", status=1)))
    assert cli.digest("run") == digest


def test_a_command_leaves_alone_another_run_that_has_taken_its_folders_name(cli):
    command = begin_on_first_three(Lab(cli), 60000)
    Path("run").rename("monday")
    digest = cli.digest(cli.run(cli.write(ring()), "run", 100))
    cli.wait_for_saved("monday", saved_if_any(cli, "monday") + 2500)
    kill(command)
    assert cli.digest("run") == digest


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copyfile], ids=["with its times", "without"])
def test_a_backup_that_is_copied_over_a_nodes_files_takes_no_tick_back(cli, copy):
    lab = finished_at_1000(cli, 3)
    restored = [lab.data(0), Path("run")]
    for folder in restored:
        shutil.copytree(folder, f"backup-{folder.name}")
    extend_and_lose(lab, 2)
    digest = cli.digest("run")
    lab.cut_power()
    for folder in restored:
        shutil.copytree(f"backup-{folder.name}", folder, copy_function=copy, dirs_exist_ok=True)
    lab.start(0, 2)
    for command in (["digest", "run"], ["resume", "run", "--ticks", 60000]):
        assert "--without n1" in cli(*command, status=1).stderr
    lab.start(1)
    await_verified(cli, "run")
    assert cli.digest("run") == digest


@contextlib.contextmanager
def mounted(image, folder):
    if subprocess.run(["mount", "-o", "loop", image, folder], capture_output=True).returncode != 0:
        pytest.skip("this user cannot mount an image")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_a_disk_that_is_set_back_to_an_image_takes_no_tick_back(cli):
    lab = Lab(cli)
    lab.data(0).mkdir()
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", "disk.img", "64M"], check=True, capture_output=True)
    with mounted("disk.img", lab.data(0)):
        lab.start()
        cli.run(cli.write(ring()), "run", 1000, *ON_CLUSTER)
        lab.shut_down()
        subprocess.run(["sync", "--file-system", lab.data(0)], check=True)
        shutil.copy("disk.img", "backup.img")
        shutil.copytree("run", "backup")
        lab.start()
        extend_and_lose(lab, 2)
        digest = cli.digest("run")
        lab.cut_power()
    with mounted("backup.img", lab.data(0)):
        lab.start(0, 2)
        read = attempt(cli, "digest", "backup")
        lab.cut_power()
    with promise():
        assert read.returncode != 0 or read.stdout == digest
