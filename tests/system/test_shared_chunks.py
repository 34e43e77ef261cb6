"""A fork has its parent's chunks as the same files, and neither run can take them from the other."""

import json
import shutil

import pytest
from cluster import Cluster
from harness import wait_until
from models import noisy_ring

CHUNK = 4096
TICKS = 17 * CHUNK + 500
FAST = ("--pace", "off")


def files(myelin, run, below=17):
    """The inode of each copy of that run's older chunks."""
    identity = json.loads((myelin.folder / run / "run.json").read_text())["id"]
    places = [f"{run}/nodes/*/{identity}", f"data*/{identity}", f"share/myelin-{identity}/*"]
    found = (file for place in places for file in myelin.folder.glob(f"{place}/record/[0-9]*/*/[0-9]*"))
    return {file: file.stat().st_ino for file in found if int(file.name) < below}


def fork(myelin, parent, out, *options, at=TICKS, ticks=TICKS + 100):
    myelin("fork", parent, "--at", at, "--out", out, "--ticks", ticks, *FAST, *options)


def assert_shares(myelin, run, parent, below=17):
    own = list(files(myelin, run, below).values())
    assert own and len(set(own)) == len(own)
    assert set(own) <= set(files(myelin, parent, below).values())


def past(myelin, run):
    return myelin("digest", run, "--to", TICKS).stdout


@pytest.fixture
def model(myelin):
    return myelin.write(noisy_ring())


def test_a_line_of_local_forks_shares_and_outlives_its_ancestors(myelin, model):
    expected = past(myelin, myelin.run(model, "parent", TICKS))
    fork(myelin, "parent", "child", "--nodes", 4, "--seed", 5, ticks=TICKS + 2 * CHUNK)
    fork(myelin, "child", "grandchild", at=TICKS + 2 * CHUNK, ticks=TICKS + 2 * CHUNK + 100)
    assert_shares(myelin, "grandchild", "parent")
    assert_shares(myelin, "grandchild", "child", below=19)
    for ancestor in ["parent", "child"]:
        myelin("delete", ancestor, "--yes")
    myelin("verify", "grandchild", "--rebuild")
    myelin("gather", "grandchild", "--out", "gathered")
    fork(myelin, "gathered", "last", at=TICKS + 2 * CHUNK + 100, ticks=TICKS + 2 * CHUNK + 200)
    myelin("verify", "last")
    assert [past(myelin, run) for run in ["grandchild", "last"]] == [expected] * 2


def test_a_parents_chunk_from_after_the_fork_does_not_pass_for_the_forks(myelin, model):
    myelin.run(model, "parent", 4 * CHUNK + 500, "--snapshot-at", 2 * CHUNK + 500)
    fork(myelin, "parent", "child", "--seed", 5, at=2 * CHUNK + 500, ticks=4 * CHUNK + 500)
    for own in files(myelin, "child"):
        if own.name == "00000002":
            shutil.copy(
                next(myelin.folder.glob(f"parent/nodes/*/*/record/{own.parts[-3]}/*/{own.name}")), own
            )
    assert "no good copy" in myelin("verify", "child", status=1).stdout


def copies_of_second_chunk(myelin, run):
    return sorted(myelin.folder.glob(f"{run}/nodes/*/*/record/0/*/00000001"))


def damage(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 0xFF
    file.write_bytes(content)


def test_a_fork_takes_a_good_copy_of_each_chunk_or_is_refused(myelin, model):
    at = 4 * CHUNK + 500
    myelin.run(model, "parent", at)
    first, second = copies_of_second_chunk(myelin, "parent")
    damage(first)
    fork(myelin, "parent", "child", at=at, ticks=at + 100)
    assert first.stat().st_ino not in files(myelin, "child").values()
    myelin("verify", "child")
    damage(second)
    refused = myelin("fork", "parent", "--at", at, "--out", "other", "--ticks", at + 100, *FAST, status=1)
    assert "4096" in refused.stderr
    assert not (myelin.folder / "other").exists()


def test_a_parent_that_drops_chunks_leaves_them_to_its_fork(myelin, model):
    myelin.run(model, "parent", TICKS, "--keep", 0.2)
    expected = past(myelin, "parent")
    fork(myelin, "parent", "child", "--keep", 0.2)
    assert_shares(myelin, "child", "parent")
    shared = files(myelin, "child")
    myelin("resume", "parent", "--ticks", TICKS + 6 * CHUNK)
    assert files(myelin, "parent") == {} and files(myelin, "child") == shared
    myelin("verify", "child")
    assert past(myelin, "child") == expected


@pytest.mark.race
@pytest.mark.parametrize("replicated", [True, False])
def test_a_fork_shares_what_is_in_an_archive(myelin, model, replicated):
    (myelin.folder / "share").mkdir()
    there = ["--cluster", Cluster(myelin, 4).start().file, "--archive", "share"]
    there += ["--archive-replicated"] * replicated
    expected = past(myelin, myelin.run(model, "parent", TICKS, *there))
    modules = len({file.parts[-3] for file in files(myelin, "parent")})
    copies = 16 * modules * (1 if replicated else 2)
    wait_until(lambda: len(files(myelin, "parent", 16)) == copies, "the nodes have let go")
    fork(myelin, "parent", "child", *there)
    assert_shares(myelin, "child", "parent", below=16)
    myelin("delete", "parent", "--yes")
    myelin("verify", "child")
    assert past(myelin, "child") == expected


@pytest.mark.race
def test_a_fork_on_its_parents_cluster_shares_and_is_repaired_without_the_parent(myelin, model):
    cluster = Cluster(myelin, 5).start()
    expected = past(myelin, myelin.run(model, "parent", TICKS, "--cluster", cluster.file))
    fork(myelin, "parent", "child", "--cluster", cluster.file)
    assert_shares(myelin, "child", "parent")
    myelin("delete", "parent", "--yes")

    def is_repaired():
        return "two good copies" in myelin("cluster", "runs", cluster.file).stdout

    for node in range(5):
        cluster.kill(node)
        shutil.rmtree(myelin.folder / f"data{node}")
        cluster.start(node)
        wait_until(is_repaired, "the fork has two copies again")
    myelin("verify", "child")
    assert past(myelin, "child") == expected
