"""Readers give the whole record or a reason, and verify and status speak for the disks."""

import contextlib
import itertools
import json
import shutil
import signal

import pytest
from cluster import Cluster
from harness import wait_until
from models import noisy_ring

TICKS = 7_000
KINDS = {
    "setup": "*/setup",
    "outcome": "*/outcome",
    "current": "current",
    "input log": "*/input-log/*",
    "module log": "*/module-log/*",
    "chunks": "*/record/*/*/*",
}


def damage(data, kind):
    """Flips a bit in the middle of each such file. Returns what they held."""
    before = {path: path.read_bytes() for path in data.glob(KINDS[kind])}
    assert before, kind
    for path, content in before.items():
        with path.open("r+b") as file:
            file.seek(len(content) // 2)
            file.write(bytes([content[len(content) // 2] ^ 1]))
    return before


def verifies(myelin, run):
    return myelin("verify", run, status=None).returncode == 0


def record(myelin, run):
    return myelin.digest(run), myelin.export(run, "events")


@pytest.fixture
def local(myelin, tmp_path):
    myelin.run(myelin.write(noisy_ring()), "run", TICKS, "--nodes", 3)
    return sorted((tmp_path / "run" / "nodes").iterdir())


@pytest.fixture
def cluster(myelin):
    cluster = Cluster(myelin).start()
    myelin.run(myelin.write(noisy_ring()), "run", TICKS, "--cluster", cluster.file)
    return cluster


def test_a_node_that_missed_a_resume_does_not_shorten_the_run(myelin, cluster):
    beginning = myelin("digest", "run", "--to", 100).stdout
    cluster.kill(2)
    myelin("resume", "run", "--ticks", TICKS + 9_000, "--without", "n2")
    whole = myelin.digest("run")
    myelin.run("model.toml", "next", 100, "--cluster", cluster.file)
    cluster.kill()
    cluster.start(2)
    commands = [["digest"], ["export", "spikes"], ["report"], ["gather", "--out", "g"], ["verify"]]
    commands += [["replay", "--out", "again"]]
    for reader in [myelin.start(name, "run", *rest) for name, *rest in commands]:
        reader.wait(status=1)
    assert "no answer from n0, n1" in myelin.background[-1].stderr()
    status = json.loads(myelin("status", "run", "--json", status=1).stdout)
    assert (status["phase"], status["saved_ticks"]) == ("unknown", None)
    assert {entry["copies"] for entry in status["short_of_copies"]} == {None}
    for module in status["nodes"][2]["modules"]:
        myelin("digest", "run", "--to", 100, "--module", module)

    cluster.start(0, 1)
    for index in (0, 1):
        cluster.nodes[index].signal(signal.SIGSTOP)
    with (myelin.folder / "digest.txt").open("w") as output:
        reader = myelin.start("digest", "run", "--follow", stdout=output)
    myelin("status", "run", status=None)  # takes as long as a reader waits for the first word
    for index in (0, 1):
        cluster.nodes[index].signal(signal.SIGCONT)
    reader.wait()
    assert (myelin.folder / "digest.txt").read_text() == whole
    assert myelin("digest", "run", "--to", 100).stdout == beginning


def test_a_stale_folder_does_not_shorten_a_local_run(myelin, local, tmp_path):
    shutil.copytree(local[0], tmp_path / "old")
    myelin("resume", "run", "--ticks", TICKS + 500)
    whole = record(myelin, "run")
    shutil.rmtree(local[0])
    shutil.move(tmp_path / "old", local[0])
    assert record(myelin, "run") == whole
    assert {entry["copies"] for entry in myelin.status("run")["short_of_copies"]} == {1}
    for data in local[1:]:
        shutil.rmtree(data)
    for follow in ([], ["--follow"]):
        assert "cannot tell whether" in myelin("export", "run", "events", *follow, status=1).stderr


def test_damage_to_one_kind_of_file_hides_no_other_in_a_local_run(myelin, local):
    whole = record(myelin, "run")
    assert myelin.status("run")["short_of_copies"] == []
    for kinds in itertools.product(KINDS, repeat=2):
        if kinds in (("module log", "module log"), ("chunks", "chunks")):
            continue  # may be both copies of the same ticks
        before = damage(local[0], kinds[0]) | damage(local[1], kinds[1])
        assert record(myelin, "run") == whole, kinds
        problems = myelin("verify", "run", status=1).stdout
        assert all(f"on {data.name}, " in problems for data in local[:2]), kinds
        for path, content in before.items():
            path.write_bytes(content)


def test_the_folders_own_setup_has_a_spare(myelin, local, tmp_path):
    whole = record(myelin, "run")
    (tmp_path / "run" / "setup").write_bytes(b"rubbish")
    assert record(myelin, "run") == whole
    assert "setup is damaged" in myelin("verify", "run", status=1).stdout
    (tmp_path / "run" / "setup.spare").write_bytes(b"")
    assert "is damaged" in myelin("digest", "run", status=1).stderr


def damage_newest_ticks_in_different_places(folders):
    for quarter, data in enumerate(folders, 1):
        segment = max(data.glob(KINDS["module log"]), key=lambda path: (path.stat().st_size > 10_000, path))
        content = bytearray(segment.read_bytes())
        content[len(content) * quarter // 4] ^= 1
        segment.write_bytes(content)


def test_damage_in_both_holders_module_logs_costs_only_the_blocks_that_both_lost(myelin, local):
    whole = record(myelin, "run")
    damage_newest_ticks_in_different_places(local)
    assert record(myelin, "run") == whole
    assert "recomputes" not in myelin("resume", "run", "--ticks", TICKS + 100).stderr
    myelin("verify", "run", "--rebuild")
    assert myelin("digest", "run", "--to", TICKS).stdout == whole[0]


@pytest.mark.parametrize("is_current", [True, False])
def test_restarted_holders_mend_each_others_module_logs(myelin, cluster, tmp_path, is_current):
    whole = record(myelin, "run")
    if not is_current:
        myelin.run("model.toml", "later", 1, "--cluster", cluster.file)
    cluster.kill()
    damage_newest_ticks_in_different_places(sorted(tmp_path.glob("data*")))
    cluster.start()
    wait_until(lambda: verifies(myelin, "run"), "the logs are mended")
    assert record(myelin, "run") == whole


def test_a_run_that_ends_short_of_copies_says_so(myelin, cluster, tmp_path):
    assert "one copy" not in (tmp_path / "run" / "run.log").read_text()
    # No node can take over another's chunks while a file stands in the way of their folder.
    for folder, module in itertools.product(tmp_path.glob("data*/*/record"), range(3)):
        if not (folder / str(module)).exists():
            (folder / str(module)).touch()
    cluster.kill(2)
    assert "only one copy" in myelin("resume", "run", "--without", "n2").stderr


def test_resume_repairs_a_local_run_that_is_over(myelin, local):
    shutil.rmtree(local[0])
    assert not verifies(myelin, "run")
    myelin("resume", "run")
    myelin("verify", "run", "--rebuild")


def test_a_gathered_run_reads_while_one_outcome_is_left(myelin, local, tmp_path):
    myelin("gather", "run", "--out", "gathered")
    folders = sorted((tmp_path / "gathered" / "nodes").iterdir())
    for data in folders[:2]:
        damage(data, "outcome")
    assert record(myelin, "gathered") == record(myelin, "run")
    damage(folders[2], "outcome")
    assert "cannot tell whether" in myelin("digest", "gathered", status=1).stderr


def test_verify_finds_what_is_wrong_under_a_running_node_and_has_it_repaired(myelin, cluster, tmp_path):
    whole = record(myelin, "run")
    data = tmp_path / "data0"
    wait_until(lambda: list(data.glob(KINDS["outcome"])) and verifies(myelin, "run"), "the run has settled")
    for kind in [*KINDS, "folder"]:
        shutil.rmtree(next(data.glob("*/setup")).parent) if kind == "folder" else damage(data, kind)
        assert "n0" in myelin("verify", "run", status=1).stdout, kind
        wait_until(lambda: verifies(myelin, "run"), f"the {kind} is repaired")
    assert myelin.status("run")["short_of_copies"] == []
    cluster.kill()
    shutil.rmtree(tmp_path / "data1")
    cluster.start(0, 2)
    assert record(myelin, "run") == whole
    assert {entry["copies"] for entry in myelin.status("run")["short_of_copies"]} == {1}


def test_verify_reads_the_newest_ticks_of_a_live_run_from_disk(myelin, tmp_path):
    cluster = Cluster(myelin).start()
    myelin.start(
        "run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 10**7, "--cluster", cluster.file
    )
    myelin.wait_for_saved("run", 500)
    wait_until(lambda: verifies(myelin, "run"), "the sound run verifies")

    def damage_is_found():
        """The run goes on, and may be done with a segment before verify reads it."""
        for segment in (tmp_path / "data0").glob(KINDS["module log"]):
            with contextlib.suppress(FileNotFoundError), segment.open("r+b") as file:
                file.write(b"\xff" * 64)
        return "on n0, " in myelin("verify", "run", status=None).stdout

    wait_until(damage_is_found, "verify names the damage")
    wait_until(lambda: verifies(myelin, "run"), "the module log is written again")


@pytest.mark.parametrize(
    "kinds", [("input log", "input log"), ("setup", "module log"), ("current", "chunks")]
)
def test_a_restarted_cluster_reads_around_damage_on_two_nodes(myelin, cluster, tmp_path, kinds):
    whole = record(myelin, "run")
    wait_until(lambda: len(list(tmp_path.glob("data*/*/outcome"))) == 3, "every node has stored the outcome")
    cluster.kill()
    for index, kind in enumerate(kinds):
        damage(tmp_path / f"data{index}", kind)
    cluster.start()
    assert record(myelin, "run") == whole
