"""Checkpoints in pages, through the commands that read and copy them."""

import shutil

import pytest
from cluster import Cluster
from harness import wait_until
from models import cells, module, probe, table

PAGES = 10
SNAPSHOT = 4800
END = 13_000
MODEL = (
    module(
        "pupil",
        cells("inputs", 10_000, "SpikeSourcePoisson", rate=0.2),
        cells("cells", 250, "IF_curr_exp", i_offset={"uniform": [0.7, 0.8]}),
    )
    + table(
        "projection",
        {
            "from": "pupil.inputs",
            "to": "pupil.cells",
            "connect": {"fixed_outdegree": 250},
            "weight": 0.002,
            "delay": {"uniform": [1, 3]},
            "plasticity": {"rule": "stdp", "delay_is": "axonal", "w_max": 0.004, "A_plus": 0.1},
        },
    )
    + probe("pupil.cells[0:4]")
)


@pytest.fixture
def run(myelin):
    options = ["--snapshot-at", SNAPSHOT, "--no-default-snapshots", "--split", "off"]
    return myelin.run(myelin.write(MODEL), "run", END, *options)


def holders(myelin, run):
    return sorted(path.parents[1] for path in myelin.folder.glob(f"{run}/nodes/*/*/pages"))


def pages(holder, folder="pages"):
    return sorted(holder.glob(f"*/{folder}/0/*"))


def damage(path):
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)


def potentials(myelin, run):
    """Of the last ticks. They follow from every weight that carried a spike."""
    return myelin.export(run, "probes", "--from", END, "--to", END + 500)


def test_only_the_newest_pages_and_those_of_the_snapshot_stay(myelin, run):
    first, second = holders(myelin, run)
    for folder, last in [("pages", 3 * 4096), ("kept-pages", 4096)]:
        ticks = range(last - 32 * (PAGES - 1), last + 1, 32)
        assert [int(path.name) for path in pages(first, folder)] == list(ticks)
        for one, other in zip(pages(first, folder), pages(second, folder), strict=True):
            assert one.read_bytes() == other.read_bytes()
    assert "rebuilt from each holder's disk" in myelin("verify", run, "--rebuild").stdout


def test_a_resume_a_fork_and_a_gathered_run_keep_the_weights(myelin, run):
    whole = potentials(myelin, myelin.run("model.toml", "whole", END + 500))
    myelin("gather", run, "--out", "gathered")
    myelin("verify", "gathered")
    for out, parent, at in [
        ("a", run, END),
        ("b", run, SNAPSHOT),
        ("c", "gathered", SNAPSHOT),
        ("d", "a", END),
    ]:
        said = myelin("fork", parent, "--at", at, "--out", out, "--ticks", END + 500, "--pace", "off").stderr
        assert "recomputing" not in said
        assert potentials(myelin, out) == whole
        myelin("verify", out, "--rebuild")
    shutil.rmtree(holders(myelin, run)[0])
    myelin("resume", run, "--ticks", END + 500)
    assert potentials(myelin, run) == whole


def test_pages_that_are_damaged_in_different_places_mend_each_other(myelin, run):
    first, second = holders(myelin, run)
    good = [path.read_bytes() for path in pages(first) + pages(first, "kept-pages")]
    damage(pages(first)[2])
    damage(pages(first, "kept-pages")[0])
    pages(second)[7].unlink()
    said = myelin("verify", run, status=1).stdout
    assert f"module pupil, state at tick {END}: missing or damaged" in said
    assert "a page of a snapshot of module pupil is damaged" in said
    assert "recomputes" not in myelin("resume", run).stderr
    myelin("verify", run, "--rebuild")
    for holder in first, second:
        assert [path.read_bytes() for path in pages(holder) + pages(holder, "kept-pages")] == good


def test_a_page_that_is_lost_everywhere_is_recomputed_by_a_fork_and_by_a_resume(myelin, run):
    whole = potentials(myelin, myelin.run("model.toml", "whole", END + 500))
    digest = myelin.digest(run)
    for holder in holders(myelin, run):
        damage(pages(holder)[4])
    assert myelin.digest(run) == digest
    myelin("fork", run, "--at", END, "--out", "fork", "--ticks", END + 500, "--pace", "off")
    assert potentials(myelin, "fork") == whole
    assert "module pupil, so this command recomputes" in myelin("resume", run, "--ticks", END + 500).stderr
    assert potentials(myelin, run) == whole


def test_a_snapshot_whose_only_whole_copy_is_lost_is_named_and_recomputed(myelin, run):
    whole = potentials(myelin, myelin.run("model.toml", "whole", END + 500))
    first, second = holders(myelin, run)
    for page in pages(second, "kept-pages")[:-1]:  # as on a standby that has just begun to fetch them
        page.unlink()
    assert "the only whole copy" in myelin("verify", run, status=1).stdout
    shutil.rmtree(first)
    options = ["--at", SNAPSHOT, "--out", "fork", "--ticks", END + 500, "--pace", "off"]
    assert "recomputing" in myelin("fork", run, *options).stderr
    assert potentials(myelin, "fork") == whole
    myelin("resume", run, "--ticks", END + 500)
    assert potentials(myelin, run) == whole
    assert f"forks recompute them: {SNAPSHOT}" in myelin("verify", run).stderr


def test_a_snapshots_page_that_decays_in_a_live_run_does_not_fail_verify_for_good(myelin):
    cluster = Cluster(myelin).start()
    options = ["--snapshot-at", SNAPSHOT, "--split", "off", "--cluster", cluster.file]
    myelin.start("run", myelin.write(MODEL), "--out", "run", "--ticks", 10**7, *options)
    # By then no holder needs the snapshot's pages itself.
    myelin.wait_for_saved("run", END)
    page = min(myelin.folder.glob("data*/*/kept-pages/0/0*"))
    good = page.read_bytes()
    damage(page)
    assert "a page of a snapshot of module pupil is damaged" in myelin("verify", "run", status=1).stdout
    wait_until(lambda: myelin("verify", "run", status=None).returncode == 0, "verify passes again")
    myelin("stop", "run")
    wait_until(lambda: page.exists() and page.read_bytes() == good, "the page is copied again")
