"""`verify` passes again after any damage that can be repaired, and a machine may then be lost."""

import json
import shutil

import pytest
from cluster import Cluster
from harness import wait_until
from models import noisy_ring

ON_CLUSTER = ("--cluster", "cluster.toml")


@pytest.fixture
def model(myelin):
    return myelin.write(noisy_ring())


def await_go_ahead(myelin, run="run"):
    wait_until(lambda: myelin("verify", run, status=None).returncode == 0, "verify passes")


def replace_disks(cluster, *indices):
    cluster.kill(*indices)
    for index in indices:
        shutil.rmtree(cluster.myelin.folder / f"data{index}")
    cluster.start(*indices)


def spoil(path, share=0.9):
    content = bytearray(path.read_bytes())
    content[int(len(content) * share)] ^= 0x10
    path.write_bytes(content)


def twins(status):
    """Two nodes that hold the same module."""
    holders = [index for index, node in enumerate(status["nodes"]) if "relay" in node["modules"]]
    return holders[:2]


def assert_goes_on_like_an_undisturbed_run(myelin, model, ticks):
    myelin("resume", "run", "--ticks", ticks)
    myelin("fork", "run", "--at", ticks, "--out", "fork", "--ticks", ticks + 100, *ON_CLUSTER)
    myelin.run(model, "undisturbed", ticks + 100)
    assert myelin.digest("fork") == myelin.digest("undisturbed")


@pytest.mark.parametrize("then", ["resumed", "left", "followed by another"])
def test_two_holders_that_are_moved_together_count_as_one_machine(myelin, model, then):
    cluster = Cluster(myelin, 4).start()
    myelin.run(model, "run", 300, *ON_CLUSTER)
    stays, moves = twins(myelin.status("run"))
    if then == "followed by another":
        myelin.run(model, "another", 50, *ON_CLUSTER)
    cluster.kill()
    cluster.move(moves, beside=stays)
    cluster.start()
    if then == "resumed":
        myelin("resume", "run", "--ticks", 600)
        nodes = myelin.status("run")["nodes"]
        assert not all("input_log" in nodes[index]["roles"] for index in (stays, moves))
    await_go_ahead(myelin)
    digest = myelin.digest("run")
    replace_disks(cluster, stays, moves)
    assert myelin.digest("run") == digest
    assert_goes_on_like_an_undisturbed_run(myelin, model, 900)


def test_a_running_run_does_without_a_node_that_is_moved_to_its_twin(myelin, model):
    cluster = Cluster(myelin, 4).start()
    myelin.start("run", model, "--out", "run", "--ticks", 10**7, *ON_CLUSTER)
    stays, moves = twins(myelin.wait_for_saved("run", 100))
    cluster.kill(moves)
    cluster.move(moves, beside=stays)
    cluster.start(moves)
    cluster.nodes[moves].wait_for("takes no part")
    myelin.wait_for_saved("run", myelin.status("run")["tick"] + 300)
    await_go_ahead(myelin)
    saved = myelin.status("run")["saved_ticks"]
    digest = myelin("digest", "run", "--to", saved).stdout
    replace_disks(cluster, stays, moves)
    assert myelin("digest", "run", "--to", saved).stdout == digest


def test_a_resume_is_refused_if_a_move_leaves_two_machines(myelin, model):
    cluster = Cluster(myelin).start()
    myelin.run(model, "run", 100, *ON_CLUSTER)
    digest = myelin.digest("run")
    cluster.kill()
    cluster.move(2, beside=0)
    cluster.start()
    assert "n0 and n2 are now on one machine" in myelin("resume", "run", "--ticks", 200, status=1).stderr
    assert myelin.digest("run") == digest


def test_a_run_in_progress_has_no_go_ahead_with_two_members(myelin, model):
    cluster = Cluster(myelin).start()
    myelin.start("run", model, "--out", "run", "--ticks", 10**7, *ON_CLUSTER)
    myelin.wait_for_saved("run", 100)
    cluster.kill(1)
    complaint = "its input log is missing on n1"
    wait_until(lambda: complaint in myelin("verify", "run", status=1).stdout, "only the member is missed")
    cluster.start(1)
    await_go_ahead(myelin)


def test_nodes_that_have_the_run_open_give_what_the_repair_brought_them(myelin, model):
    cluster = Cluster(myelin, 4)
    cluster.listed = [0, 1, 2]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    myelin.run(model, "run", 1000, *ON_CLUSTER, "--even")
    digest = myelin.digest("run")
    cluster.kill()
    cluster.listed = [1, 2, 3]
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    for index in (1, 2):
        await_go_ahead(myelin)
        replace_disks(cluster, index)
        assert myelin.digest("run") == digest
    assert_goes_on_like_an_undisturbed_run(myelin, model, 1100)


def test_logs_that_are_damaged_in_different_places_mend_each_other(myelin, model, tmp_path):
    cluster = Cluster(myelin).start()
    # The checkpoint at 4096 is too late to go on from, so the blocks before it are needed.
    myelin.run(model, "run", 4128, *ON_CLUSTER)
    myelin.run(model, "another", 50, *ON_CLUSTER)
    digest = myelin.digest("run")
    cluster.kill()
    run_id = json.loads((tmp_path / "run" / "run.json").read_text())["id"]
    for index in range(3):
        log = max(tmp_path.glob(f"data{index}/{run_id}/module-log/*"), key=lambda path: path.stat().st_size)
        for place in range(1, 6):
            spoil(log, 0.3 * index + 0.04 * place)
    cluster.start()
    await_go_ahead(myelin)
    replace_disks(cluster, 0)
    assert myelin.digest("run") == digest
    assert_goes_on_like_an_undisturbed_run(myelin, model, 4500)


def test_a_resume_mends_a_local_runs_logs_just_before_a_checkpoint(myelin, model, tmp_path):
    myelin.run(model, "run", 4128)
    for index in range(3):
        logs = (tmp_path / "run").glob(f"nodes/node{index}/*/module-log/*")
        log = max(logs, key=lambda path: path.stat().st_size)
        for place in range(1, 6):
            spoil(log, 0.3 * index + 0.04 * place)
    myelin("verify", "run", status=1)
    myelin("resume", "run")
    myelin("verify", "run", "--rebuild")
    myelin("resume", "run", "--ticks", 4500)
    myelin.run(model, "undisturbed", 4500)
    assert myelin.digest("run") == myelin.digest("undisturbed")


def test_chunks_are_read_though_every_module_log_is_damaged(myelin, model, tmp_path):
    cluster = Cluster(myelin).start()
    myelin.run(model, "run", 4200, *ON_CLUSTER)
    digest = myelin("digest", "run", "--to", 4096).stdout
    wait_until(lambda: len(list(tmp_path.glob("data*/*/record/0/*/0*"))) == 2, "the chunks are written")
    await_go_ahead(myelin)
    cluster.kill()
    for log in tmp_path.glob("data*/*/module-log/*"):
        log.write_bytes(log.read_bytes()[: log.stat().st_size // 5])
    cluster.start()
    assert myelin("digest", "run", "--to", 4096).stdout == digest


@pytest.mark.parametrize("live", [False, True], ids=["earlier", "live"])
def test_a_cluster_drops_what_is_damaged_everywhere_but_can_be_done_without(myelin, model, tmp_path, live):
    Cluster(myelin).start()
    if live:
        myelin.start("run", model, "--out", "run", "--ticks", 10**7, "--snapshot-at", 320, *ON_CLUSTER)
    else:
        myelin.run(model, "run", 400, "--snapshot-at", 320, *ON_CLUSTER)
        myelin.run(model, "gone", 50, *ON_CLUSTER)
        myelin("delete", "gone", "--yes")
    wait_until(lambda: len(list(tmp_path.glob("data*/*/snapshots/0/0*"))) == 2, "there are two snapshots")
    for path in [*tmp_path.glob("data*/*/snapshots/0/0*"), tmp_path / "data0" / "current"]:
        spoil(path)
    assert "`current` is damaged" in myelin("verify", "run", status=1).stdout
    await_go_ahead(myelin)


@pytest.mark.parametrize("ticks", [400, 500], ids=["at its end", "further"])
@pytest.mark.parametrize(
    "files",
    [
        "nodes/*/*/snapshots/0/0*",
        "nodes/node0/*/snapshots/*/0*",
        "nodes/*/current",
        "nodes/node1/*/outcome",
        "setup",
    ],
)
def test_a_resume_mends_a_local_run(myelin, model, tmp_path, files, ticks):
    myelin.run(model, "run", 400, "--snapshot-at", 320)
    snapshots = set((tmp_path / "run").glob("nodes/*/*/snapshots/*/0*"))
    for path in (tmp_path / "run").glob(files):
        spoil(path)
    myelin("verify", "run", status=1)
    myelin("resume", "run", "--ticks", ticks)
    myelin("verify", "run", "--rebuild")
    # Only one that was damaged on both disks may be gone.
    assert all(path.exists() for path in snapshots if "/0/" not in files or path.parent.name != "0")
