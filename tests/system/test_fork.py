"""Forks of local, gathered and cluster runs."""

import json
import shutil

import h5py
import pytest
from cluster import Cluster
from harness import wait_until
from make_stored_run import TICKS
from models import cells, listed, module, noisy_ring, probe, projection
from test_formats import EVERY_FORMAT, unpack

SNAPSHOT = 4200
END = 14_010
MODEL = (
    noisy_ring(320)
    + module("far", cells("noise", 20, "SpikeSourcePoisson", rate=80.0), cells("cells", 20, "IF_cond_exp"))
    + projection("far.noise", "far.cells", "one_to_one", 0.03, {"uniform": [1, 255]})
    + listed("far.cells", "cortex", [[0, 1, 0.5, 255], [3, 7, 0.25, 2]])
    + probe("far.cells[0:1]", "gsyn_exc")
)


def fork(myelin, parent, out, at, ticks, *options):
    """Says whether it recomputed."""
    said = myelin(
        "fork", parent, "--at", at, "--out", out, "--ticks", ticks, "--pace", "off", *options
    ).stderr
    assert not list(myelin.folder.glob("*.past-*"))
    return "recomputing" in said


def record(myelin, run, start=0, stop=END):
    span = ["--from", start, "--to", stop]
    return [myelin("digest", run, *span).stdout, myelin.export(run, "probes", *span)]


def assert_replays(myelin, run):
    myelin("verify", run, "--rebuild")
    myelin("replay", run, "--out", f"{run}-again")
    assert myelin.digest(f"{run}-again") == myelin.digest(run)
    assert myelin.report(f"{run}-again")["synaptic_events"] == myelin.report(run)["synaptic_events"]


@pytest.fixture
def parent(myelin):
    return myelin.run(myelin.write(MODEL), "parent", END, "--snapshot-at", SNAPSHOT, "--snapshot-at", 100)


@pytest.mark.parametrize("at", [0, 17, 100, SNAPSHOT, END - 1, 5555])
def test_without_new_input_a_fork_is_its_parent(myelin, parent, at):
    assert not fork(myelin, parent, "fork", at, END, "--nodes", 4) or at == 5555
    assert record(myelin, "fork") == record(myelin, parent)
    for figure in ["spikes", "link_spikes", "synaptic_events"]:
        assert myelin.report("fork")[figure] == myelin.report(parent)[figure]
    myelin("verify", "fork", "--rebuild")


def test_a_seed_changes_only_the_noise_from_the_fork_on(myelin, parent):
    for out, seed in [("one", 1), ("same", 1), ("other", 2)]:
        fork(myelin, parent, out, SNAPSHOT, 5000, "--seed", seed)
    assert record(myelin, "one", 0, SNAPSHOT) == record(myelin, parent, 0, SNAPSHOT)
    assert myelin.digest("one") == myelin.digest("same")
    assert myelin.export("one", "synapses") == myelin.export(parent, "synapses")
    for name in ["far", "relay"]:  # sources, and a stimulus
        span = ["--module", name, "--from", SNAPSHOT, "--to", SNAPSHOT + 200]
        assert len({myelin.export(run, "spikes", *span) for run in [parent, "one", "other"]}) == 3

    myelin("delete", parent, "--yes")
    myelin("resume", "one", "--ticks", 5500)
    assert not fork(myelin, "one", "grandchild", 5500, 6000, "--seed", 3)
    assert record(myelin, "grandchild", 0, 5500) == record(myelin, "one", 0, 5500)
    assert_replays(myelin, "grandchild")


def test_samples_before_the_fork_are_inherited(myelin):
    myelin.run(myelin.write(MODEL), "parent", 6000, "--rover", "--snapshot-at", 4500)
    myelin("gather", "parent", "--out", "gathered")
    for at in [4500, 700, 5000]:
        assert fork(myelin, "gathered", f"fork{at}", at, at + 500) == (at != 4500)
        inputs = myelin.rows(f"fork{at}", "inputs")
        assert len(inputs) >= at
        assert inputs == [row for row in myelin.rows("parent", "inputs") if int(row["tick"]) < at]
        # The last of them acts after the sensor's delay.
        assert record(myelin, f"fork{at}", 0, at + 20) == record(myelin, "parent", 0, at + 20)
        assert_replays(myelin, f"fork{at}")


def test_the_rover_drives_on_in_a_fork_of_a_run_that_is_still_going(myelin):
    parent = myelin.start("run", myelin.write(MODEL), "--out", "parent", "--ticks", 10**7, "--rover")
    myelin.wait_for_saved("parent", 1000)
    myelin("fork", "parent", "--at", 900, "--out", "fork", "--ticks", 1500, "--rover", "--pace", "off")
    myelin("stop", "parent")
    parent.wait(1)
    assert record(myelin, "fork", 0, 900) == record(myelin, "parent", 0, 900)
    own = [row for row in myelin.rows("fork", "inputs") if int(row["tick"]) >= 900]
    assert [(int(row["tick"]), row["status"]) for row in own] == [
        (tick, "accepted") for tick in range(900, 1500)
    ]
    assert_replays(myelin, "fork")


def test_a_gathered_run_keeps_its_snapshots_and_its_end(myelin, parent):
    myelin("gather", parent, "--out", "gathered")
    expected = record(myelin, myelin.run("model.toml", "longer", END + 99), 0, END + 99)
    shutil.rmtree(myelin.folder / parent)
    myelin("verify", "gathered")
    for at in [SNAPSHOT, END, 9000]:
        assert fork(myelin, "gathered", f"fork{at}", at, END + 99) == (at == 9000)
        assert record(myelin, f"fork{at}", 0, END + 99) == expected


def test_damaged_snapshots_cost_only_time(myelin, parent):
    first, second = myelin.folder.glob("parent/nodes/*/*/snapshots/2/0001")
    # They may reach back that far. Whole chunks are read without them.
    for log in myelin.folder.glob("parent/nodes/*/*/module-log"):
        shutil.rmtree(log)
    for file, recomputes in [(first, False), (second, True)]:
        file.write_bytes(file.read_bytes()[:-1])
        assert fork(myelin, parent, f"fork{recomputes}", SNAPSHOT, 5000) == recomputes
        assert record(myelin, f"fork{recomputes}", 0, 5000) == record(myelin, parent, 0, 5000)


def test_parts_stay_unless_others_are_asked_for(myelin):
    myelin.run(
        myelin.write(MODEL), "parent", 1000, "--split", "cortex=3", "--copies", 1, "--snapshot-at", 600
    )
    for out, options in {"kept": [], "named": ["--split", "cortex=3"], "others": ["--split", "2"]}.items():
        assert fork(myelin, "parent", out, 600, 1000, *options) == (out == "others")
        assert record(myelin, out, 0, 1000) == record(myelin, "parent", 0, 1000)


@pytest.mark.parametrize("name", EVERY_FORMAT)
def test_a_run_of_an_earlier_release_forks(myelin, tmp_path, name):
    expected = unpack(name, tmp_path)
    assert not fork(myelin, "run", "fork", TICKS, TICKS + 100)
    assert myelin("digest", "fork", "--to", TICKS).stdout.strip() == expected["digest"]
    assert_replays(myelin, "fork")


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        (["--at", 101, "--ticks", 200], "--at must be from 0 to 100"),
        (["--at", 50, "--ticks", 20], "counts the 50 inherited ticks"),
        (["--at", 50, "--ticks", 200, "--snapshot-at", 40], "--snapshot-at must be from 50 to 200"),
        (["--at", 50, "--ticks", 200, "--first-tick", 4096], "keeps the run's first tick"),
    ],
)
def test_bad_ticks_are_refused(myelin, options, cause):
    myelin.run(myelin.write(MODEL), "parent", 100)
    assert cause in myelin("fork", "parent", "--out", "fork", *options, status=2).stderr
    assert not (myelin.folder / "fork").exists()


def test_snapshots_are_made_while_a_node_is_dead(myelin):
    cluster = Cluster(myelin, 4).start()
    ticks = range(1500, 4000, 500)
    options = ["--cluster", cluster.file, "--ticks", 4000, "--snapshot-at", ",".join(map(str, ticks))]
    run = myelin.start("run", myelin.write(MODEL), "--out", "parent", *options)
    myelin.wait_for_saved("parent", 1000)
    cluster.kill(0)
    run.wait()
    myelin("gather", "parent", "--out", "gathered")
    for at in ticks[::2]:
        assert not fork(myelin, "gathered", f"fork{at}", at, 4000)
        assert myelin.digest(f"fork{at}") == myelin.digest("parent")


def test_a_cluster_keeps_snapshots_and_forks_on_two_machines(myelin):
    cluster = Cluster(myelin, 4).start()
    there = ["--cluster", cluster.file]
    myelin.run(myelin.write(MODEL), "parent", END, "--snapshot-at", SNAPSHOT, *there)
    expected = record(myelin, "parent")
    assert fork(myelin, "parent", "recomputed", 5000, END, "--split", "cortex=2", *there)
    assert record(myelin, "recomputed") == expected
    assert len(myelin("cluster", "runs", cluster.file).stdout.splitlines()) == 2

    # On a slow machine both runs also take snapshots that nobody asked for.
    parent = json.loads((myelin.folder / "parent/run.json").read_text())["id"]
    asked_for = f"data*/{parent}/snapshots/*/0000"

    # Every disk is lost in turn, so nothing that was written at first is left.
    def is_repaired():
        runs = myelin("cluster", "runs", cluster.file).stdout
        return runs.count("two good copies") == 2 and len(list(myelin.folder.glob(asked_for))) >= 10

    for node in range(4):
        cluster.kill(node)
        shutil.rmtree(myelin.folder / f"data{node}")
        cluster.start(node)
        wait_until(is_repaired, "both runs have two copies again")
    damaged = next(myelin.folder.glob(asked_for))
    damaged.write_bytes(damaged.read_bytes()[:-1])
    assert "at tick 4192 is damaged" in str(myelin("verify", "parent", status=1))
    wait_until(lambda: myelin("verify", "parent", status=None).returncode == 0, "the snapshot is mended")
    assert not fork(myelin, "parent", "here", SNAPSHOT, END)
    cluster.kill(1)
    assert not fork(myelin, "parent", "there", SNAPSHOT, END, *there)
    myelin("delete", "parent", "--yes")
    assert record(myelin, "here") == record(myelin, "there") == record(myelin, "recomputed") == expected


def test_an_early_fork_outlives_each_of_its_disks(myelin):
    """Its first blocks have only the record, so a new holder must not begin with the model's first state."""
    myelin.run(myelin.write(MODEL), "parent", 700)
    expected = myelin.digest(myelin.run("model.toml", "longer", 1200))
    cluster = Cluster(myelin, 3).start()
    fork(myelin, "parent", "early", 700, 800, "--cluster", cluster.file)
    for node in range(3):
        cluster.kill(node)
        shutil.rmtree(myelin.folder / f"data{node}")
        cluster.start(node)
        wait_until(lambda: myelin("verify", "early", status=None).returncode == 0, "it has two copies again")
    assert not fork(myelin, "early", "next", 800, 1200)
    myelin("resume", "early", "--ticks", 1200)
    assert myelin.digest("early") == myelin.digest("next") == expected


def test_a_state_larger_than_a_message_part_goes_to_and_from_a_cluster(myelin):
    cluster = Cluster(myelin, 3).start()
    there = ["--cluster", cluster.file, "--split", "off"]
    large = module("large", cells("cells", 900_000, "IF_curr_exp")) + probe("large.cells[0:1]", "v")
    myelin.run(myelin.write(MODEL + large), "parent", 400, "--snapshot-at", 320, *there)
    # A cluster's nodes may still be writing it when the command ends.
    wait_until(
        lambda: any(
            file.stat().st_size > 2 * 2**22 for file in myelin.folder.glob("data*/*/snapshots/*/0000")
        ),
        "a snapshot of over two parts is stored",
    )
    assert not fork(myelin, "parent", "fork", 320, 400, *there)
    assert myelin.digest("fork") == myelin.digest("parent")


def test_a_fork_tells_where_it_came_from(myelin):
    myelin.run(myelin.write(MODEL), "parent", 100)
    fork(myelin, "parent", "child", 70, 200, "--seed", 2**64 - 1)
    fork(myelin, "child", "grandchild", 150, 200)
    myelin("gather", "grandchild", "--out", "gathered")
    myelin("replay", "grandchild", "--out", "replayed")
    expected = {
        "tick": 150,
        "seed": 2**64 - 1,
        "parent": str((myelin.folder / "child").resolve()),
        "parent_id": json.loads((myelin.folder / "child/run.json").read_text())["id"],
        "interventions_left_behind": 0,
    }
    assert "fork" not in myelin.report("parent")
    for run in ["grandchild", "gathered", "replayed"]:
        assert myelin.report(run)["fork"] == expected
    myelin("export", "grandchild", "spikes", "--format", "sonata", "--output", "spikes.h5")
    with h5py.File(myelin.folder / "spikes.h5") as file:
        assert {name: file.attrs[f"fork_{name}"] for name in expected} == expected


def test_a_local_fork_begins_from_a_large_module_log(myelin):
    model = module("m", cells("p", 8000, "IF_curr_exp", i_offset=1.5)) + probe("m.p", "v")
    myelin.run(myelin.write(model), "parent", 1200, "--split", "off")
    logs = myelin.folder.glob("parent/nodes/*/*/module-log")
    assert max(sum(file.stat().st_size for file in log.iterdir()) for log in logs) > 32 * 2**20
    assert not fork(myelin, "parent", "fork", 1100, 1200)
    assert record(myelin, "fork", 1095, 1105) == record(myelin, "parent", 1095, 1105)
    assert myelin.digest("fork") == myelin.digest("parent")
    myelin("verify", "fork")
