"""`run --archive` moves finished chunks to the user's storage, and every command finds them there."""

import json

import pytest
from cluster import Cluster
from harness import wait_until
from models import noisy_ring

TICKS = 3 * 4096 + 500
REPLICATED = ("--archive", "share", "--archive-replicated")
ON_CLUSTER = ("--cluster", "cluster.toml")


@pytest.fixture
def model(myelin):
    (myelin.folder / "share").mkdir()
    return myelin.write(noisy_ring())


def chunks(myelin, pattern):
    return sorted(myelin.folder.glob(f"{pattern}/record/[0-9]*/*/[0-9]*"))


def archived(myelin):
    return chunks(myelin, "share/myelin-*/*")


def paced(myelin, model, *options):
    """It lasts long enough for the first chunks to move."""
    myelin("run", model, "--out", "run", "--ticks", TICKS, "--snapshot-at", 2048, *options)


@pytest.mark.race
@pytest.mark.parametrize("options", [REPLICATED, REPLICATED[:2]], ids=["replicated", "one_copy"])
def test_every_command_finds_the_chunks_of_a_local_run(myelin, model, options):
    paced(myelin, model, *options)
    first = [file for file in chunks(myelin, "run/nodes/*/*") if file.name == "00000000"]
    modules = len({file.parent for file in archived(myelin)})
    assert modules > 0 and len(first) == (0 if options == REPLICATED else modules)
    plain = myelin.run(model, "plain", TICKS + 5000)
    until_end = myelin("digest", plain, "--to", TICKS).stdout
    assert myelin.digest("run") == until_end
    assert "in the archive" in myelin("verify", "run", "--rebuild").stdout
    assert myelin.status("run")["short_of_copies"] == []
    myelin("replay", "run", "--out", "again")
    myelin("gather", "run", "--out", "gathered")
    forked = myelin("fork", "run", "--at", 2048, "--out", "early", "--ticks", TICKS, "--pace", "off")
    assert "recomputing" not in forked.stderr
    myelin("fork", "run", "--at", TICKS - 100, "--out", "late", "--ticks", TICKS, "--pace", "off", *options)
    myelin("resume", "run", "--ticks", TICKS + 5000)
    assert myelin.digest("run") == myelin.digest(plain)
    myelin("verify", "run")

    myelin("delete", "run", "--yes")
    assert [myelin.digest(run) for run in ("again", "gathered", "early", "late")] == [until_end] * 4
    myelin("verify", "late")
    myelin("delete", "late", "--yes")
    assert list((myelin.folder / "share").iterdir()) == []


@pytest.mark.race
def test_an_empty_mount_point_is_neither_written_nor_taken_for_a_loss(myelin, model):
    paced(myelin, model, *REPLICATED)
    share = myelin.folder / "share"
    share.rename(myelin.folder / "unmounted")
    share.mkdir()
    assert "no node can read a good copy" in myelin("digest", "run", status=1).stderr
    problems = myelin("verify", "run", status=1).stdout
    assert "the archive cannot be read" in problems and "no good copy" not in problems
    assert "cannot move to the archive" in myelin("resume", "run", "--ticks", TICKS + 9000).stderr
    assert list(share.iterdir()) == []
    share.rmdir()
    (myelin.folder / "unmounted").rename(share)
    assert myelin.digest("run") == myelin.digest(myelin.run(model, "plain", TICKS + 9000))
    myelin("verify", "run")


@pytest.mark.race
@pytest.mark.parametrize("options", [REPLICATED, REPLICATED[:2]], ids=["replicated", "one_copy"])
def test_resume_mends_a_damaged_archive(myelin, model, options):
    paced(myelin, model, *options)
    digest = myelin.digest("run")
    victim = archived(myelin)[0]
    victim.write_bytes(victim.read_bytes()[:-1])
    assert "in the archive, the chunk from tick 0" in myelin("verify", "run", status=1).stdout
    myelin("resume", "run")
    assert myelin.digest("run") == digest
    myelin("verify", "run")


@pytest.mark.parametrize("options", [REPLICATED, REPLICATED[:2]], ids=["replicated", "one_copy"])
def test_a_cluster_drains_and_deletes_an_archived_run(myelin, model, options):
    cluster = Cluster(myelin, 5).start()
    myelin.run(model, "run", TICKS, *ON_CLUSTER, *options)
    digest = myelin.digest(myelin.run(model, "plain", TICKS))
    holder = next(node for node in myelin.status("run")["nodes"] if node["modules"])["name"]
    share = 0 if options == REPLICATED else 1
    wait_until(
        lambda: archived(myelin) and len(chunks(myelin, "data*/*")) == share * len(archived(myelin)),
        "the chunks have moved",
    )
    myelin("cluster", "drain", "cluster.toml", holder)
    cluster.kill(int(holder[1:]))
    assert myelin.digest("run") == digest
    myelin("verify", "run")
    (listed,) = json.loads(myelin("cluster", "runs", "cluster.toml", "--json").stdout)["runs"]
    assert listed["two_copies"]
    myelin("delete", listed["id"], *ON_CLUSTER, "--yes")
    assert list((myelin.folder / "share").iterdir()) == []


def test_bad_options_start_nothing(myelin, model):
    common = ("run", model, "--out", "run", "--ticks", 10)
    assert "a folder that exists" in myelin(*common, "--archive", "absent", status=2).stderr
    assert "--archive" in myelin(*common, "--archive-replicated", status=2).stderr
    assert not (myelin.folder / "run").exists() and not (myelin.folder / "absent").exists()


def test_an_archive_above_the_working_folder_does_not_depend_on_that(myelin, model):
    top = myelin.folder
    (top / "work").mkdir()
    myelin.folder = top / "work"
    myelin.run(top / model, "run", 100, "--archive", "../share/", "--archive-replicated")
    myelin.folder = (top / "work").rename(top / "renamed")
    myelin("delete", "run", "--yes")
    assert list((top / "share").iterdir()) == []
