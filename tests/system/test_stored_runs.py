"""A cluster keeps all its runs on two machines, lists them, and deletes one only when told to."""

import json
import shutil
import subprocess

import pytest
from cluster import Cluster
from harness import wait_until
from models import listed, noisy_ring

TICKS = 4500  # a whole chunk, and some that stay in the logs
ENDLESS = 10**7
ON_CLUSTER = ("--cluster", "cluster.toml")


@pytest.fixture
def model(myelin):
    text = noisy_ring()
    name = text.split('name = "')[1].split('"')[0]
    return myelin.write(text + listed(name, name, [[0, 1, 0.5, 4]]))


def id_of(myelin, run):
    return json.loads((myelin.folder / run / "run.json").read_text())["id"]


def listing(myelin):
    runs = json.loads(myelin("cluster", "runs", "cluster.toml", "--json").stdout)["runs"]
    return {run["id"]: run for run in runs}


def wait_for_two_copies(myelin):
    wait_until(lambda: all(run["two_copies"] for run in listing(myelin).values()), "two copies of every run")


def lose_disk(cluster, index):
    cluster.kill(index)
    shutil.rmtree(cluster.myelin.folder / f"data{index}")


def test_an_earlier_run_outlives_every_disk_and_resumes(myelin, model):
    cluster = Cluster(myelin).start()
    myelin.run(model, "old", TICKS, *ON_CLUSTER)
    myelin.run(model, "new", TICKS + 200, *ON_CLUSTER)
    digest = myelin.digest("old")
    for index in range(3):
        lose_disk(cluster, index)
        assert not listing(myelin)[id_of(myelin, "old")]["two_copies"]
        cluster.start(index)
        wait_for_two_copies(myelin)
    assert myelin.digest("old") == digest
    myelin("verify", "old")
    myelin("resume", "old", "--ticks", TICKS + 200)
    assert myelin.digest("old") == myelin.digest("new")


def test_a_node_that_never_heard_of_a_run_becomes_its_holder(myelin, model):
    cluster = Cluster(myelin, 6)
    cluster.listed = [0, 1, 2]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    myelin.run(model, "run", TICKS, *ON_CLUSTER)
    digest = myelin.digest("run")
    cluster.kill()
    cluster.listed = [0, 1, 2, 3, 4]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    for index in range(3):
        lose_disk(cluster, index)
        wait_for_two_copies(myelin)
    # Every tick reads, though the silent members might have resumed the run while they are listed.
    assert myelin("digest", "run", "--to", TICKS).stdout == digest

    cluster.kill()
    cluster.listed = [3, 4, 5]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    assert myelin.digest("run") == digest
    myelin("verify", "run")
    myelin("resume", "run", "--ticks", TICKS + 200)
    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run") != digest


@pytest.mark.parametrize("run", ["old", "new"])
def test_rot_and_a_removed_folder_are_mended_under_running_nodes(myelin, model, tmp_path, run):
    Cluster(myelin).start()
    myelin.run(model, "old", TICKS, *ON_CLUSTER)
    myelin.run(model, "new", TICKS, *ON_CLUSTER)
    folders = [tmp_path / f"data{index}" / id_of(myelin, run) for index in range(3)]
    wait_for_two_copies(myelin)

    def intact(folder):
        return {path: path.read_bytes() for path in folder.glob("record/*/*/[0-9]*")}

    chunks = intact(folders[0])
    for path in [*chunks, folders[0] / "setup", *folders[0].glob("*-log/*")]:
        with path.open("r+b") as file:
            file.seek(40)
            file.write(b"rotten")
    wait_until(lambda: intact(folders[0]) == chunks, "good chunks")
    wait_for_two_copies(myelin)

    chunks = intact(folders[1])
    folders[1].rename(tmp_path / "elsewhere")
    wait_until(lambda: intact(folders[1]) == chunks, "the folder")
    wait_for_two_copies(myelin)
    wait_until(lambda: myelin("verify", run, status=None).returncode == 0, "verify to pass")


def test_copies_that_were_made_in_the_background_rebuild_their_modules(myelin, model, tmp_path):
    myelin.run(model, "run", TICKS, "--nodes", 3)
    folders = sorted((tmp_path / "run" / "nodes").iterdir())
    for data in folders:
        (data / "current").unlink()  # so that no node opens the run again
    shutil.rmtree(folders[0])
    nodes = [
        myelin.start("node", "--cluster", "run/cluster.toml", "--name", data.name, "--data", data)
        for data in folders
    ]
    wait_until(lambda: myelin("verify", "run", status=None).returncode == 0, "it is repaired")
    for node in nodes:
        node.process.kill()
        node.process.wait()
    assert list(folders[0].glob("*/module-log/kept-*"))
    myelin("verify", "run", "--rebuild")


def test_a_deleted_run_does_not_come_back_with_a_node_that_was_down(myelin, model, tmp_path):
    cluster = Cluster(myelin).start()
    myelin.run(model, "kept", 100, *ON_CLUSTER)
    myelin.run(model, "gone", 100, *ON_CLUSTER)
    kept, gone = id_of(myelin, "kept"), id_of(myelin, "gone")
    runs = listing(myelin)
    assert set(runs) == {kept, gone} and runs[kept]["saved_ticks"] == 100
    assert runs[kept]["bytes"] > 0 and kept in myelin("cluster", "runs", cluster.file).stdout

    cluster.kill(0, 1)
    assert "nothing was deleted" in myelin("delete", "gone", "--yes", status=1).stderr
    cluster.start(1)
    wait_until(lambda: myelin("delete", "gone", "--yes", status=None).returncode == 0, "the deletion")
    assert not (tmp_path / "gone").exists() and not (tmp_path / "data1" / gone).exists()
    cluster.start(0)
    assert set(listing(myelin)) == {kept}
    wait_until(lambda: not list(tmp_path.glob(f"data*/{gone}")), "the last copy to go")
    myelin("verify", "kept")

    shutil.rmtree(tmp_path / "kept")
    assert "holds a run" in myelin("delete", gone, *ON_CLUSTER, "--yes", status=2).stderr
    myelin("delete", kept, *ON_CLUSTER, "--yes")
    assert listing(myelin) == {}
    myelin.run(model, "next", 100, *ON_CLUSTER)


@pytest.mark.parametrize("where", [(), ON_CLUSTER], ids=["local", "cluster"])
def test_a_run_in_progress_is_not_deleted(myelin, model, where):
    if where:
        Cluster(myelin).start()
    command = myelin.start("run", model, "--out", "run", "--ticks", ENDLESS, *where)
    myelin.wait_for_saved("run", 32)
    assert "in progress" in myelin("delete", "run", "--yes", status=2).stderr
    if where:
        (live,) = listing(myelin).values()
        assert live["state"] == "running" and live["bytes"] > 0
    command.process.kill()
    command.process.wait()
    assert "in progress" in myelin("delete", "run", "--yes", status=2).stderr
    myelin("stop", "run")
    myelin.digest("run")


def test_delete_asks_first_and_leaves_the_users_own_files(myelin, model, tmp_path):
    myelin.run(model, "run", 100)
    myelin("gather", "run", "--out", "gathered")
    (tmp_path / "run" / "notes.txt").write_text("mine")

    def answer(run, text):
        command = [myelin.program, "delete", tmp_path / run]
        return subprocess.run(command, input=text, text=True, capture_output=True, check=False).returncode

    assert [answer("gathered", text) for text in ("", "\n", "no\n", "yes\n")] == [1, 1, 1, 0]
    assert not (tmp_path / "gathered").exists()
    myelin("verify", "run")
    myelin("delete", "run", "--yes")
    assert [path.name for path in (tmp_path / "run").iterdir()] == ["notes.txt"]
    myelin("delete", "run", "--yes", status=2)


def files_in(folder):
    return {str(path.relative_to(folder)) for path in folder.rglob("*") if not path.is_dir()}


@pytest.mark.parametrize("kind", ["local", "cluster", "gathered"])
def test_delete_removes_only_what_that_kind_of_run_makes(myelin, model, tmp_path, kind):
    if kind == "cluster":
        Cluster(myelin).start()
    myelin.run(model, "run", 100, *(ON_CLUSTER if kind == "cluster" else ()))
    if kind == "gathered":
        myelin("gather", "run", "--out", kind)
    folder = tmp_path / (kind if kind == "gathered" else "run")
    mine = {"nodes/cells.h5", "nodes/node0/notes", "logs/job.out", "logs/rover.log"}
    if kind != "local":
        mine |= {"key", "cluster.toml", "logs/node0.log", "logs/n0.log", "nodes/n0/current"}
    for name in mine:
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(name)
    myelin.run(model, "inner", 50)
    inner = (tmp_path / "inner").rename(folder / "nodes" / "inner")
    mine |= {f"nodes/inner/{name}" for name in files_in(inner)}
    myelin("delete", folder, "--yes")
    assert files_in(folder) == mine
    myelin("verify", inner)


def test_delete_leaves_nothing_of_a_run_that_was_gathered_from_a_grown_cluster(myelin, model, tmp_path):
    cluster = Cluster(myelin, 4)
    cluster.listed = [0, 1, 2]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    myelin.run(model, "run", 100, *ON_CLUSTER)
    cluster.listed.append(3)
    cluster.write(cluster.file, "cluster.key")
    myelin("gather", "run", "--out", "gathered")
    myelin("delete", "gathered", "--yes")
    assert not (tmp_path / "gathered").exists()


def test_delete_keeps_the_folder_of_a_run_that_only_unlisted_nodes_have(myelin, model):
    cluster = Cluster(myelin, 6)
    cluster.listed = [0, 1, 2]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    myelin.run(model, "run", 100, *ON_CLUSTER)
    cluster.kill()
    cluster.listed = [3, 4, 5]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    assert "no longer lists n0, n1, n2" in myelin("delete", "run", "--yes", status=1).stderr
    assert (myelin.folder / "run/run.json").exists()


def test_delete_follows_no_link_into_another_copy(myelin, model, tmp_path):
    myelin.run(model, "run", 100)
    shutil.copytree(tmp_path / "run", tmp_path / "copy", ignore=shutil.ignore_patterns("nodes"))
    (tmp_path / "copy" / "nodes").symlink_to(tmp_path / "run" / "nodes")
    assert "is a link" in myelin("delete", "copy", "--yes").stderr
    myelin("verify", "run")


def test_no_run_is_made_among_the_files_of_another(myelin, model, tmp_path):
    myelin.run(model, "run", 100)
    myelin.run(model, "other", 100)
    for command in [("run", model, "--ticks", 10), ("replay", "other"), ("gather", "other")]:
        assert "own files" in myelin(*command, "--out", "run/nodes/new/inner", status=2).stderr
    assert not (tmp_path / "run" / "nodes" / "new").exists()
    myelin("replay", "run", "--out", "run/again")
