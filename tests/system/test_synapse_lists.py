"""A module's synapse lists are on its holders only, and follow it wherever it goes."""

import random
import shutil

import pytest
from cluster import Cluster
from harness import wait_until
from models import cells, listed, module, projection, stimulus, table

ENDLESS = 10**7
NEURONS = 300
ROWS = 280_000
PIECES = 3


@pytest.fixture
def model(myelin):
    """Module 0 has its homes on the first two nodes, and a long list between two short ones."""

    def write(prefix):
        draw = random.Random(1).randrange
        rows = (f"{draw(NEURONS)},{draw(NEURONS)},{draw(-9, 9)}e-3,{draw(2, 9)}\n" for _ in range(ROWS))
        file = myelin.write("source,target,weight,delay\n" + "".join(rows), "rows.csv")
        return myelin.write(
            table("module", {"name": "wired", "nodes": [f"{prefix}0", f"{prefix}1"]})
            + cells("cells", NEURONS, "IF_curr_exp", cm=0.25)
            + module("plain", cells("cells", 10, "IF_curr_exp", i_offset=1))
            + stimulus("wired", poisson={"rate": 2000.0, "weight": 0.02})
            + listed("plain", "wired", [[0, 1, 0.5, 4], [9, 2, 0.5, 5]])
            + projection("wired", "plain", {"fixed_outdegree": 1}, 0.01, 4)
            + table("projection", {"from": "wired", "to": "wired", "connect": {"file": file}})
            + listed("wired", "wired", [[7, 3, 0.5, 1]])
        )

    return write


def pieces_in(data):
    return sorted(data.glob("*/lists/*/[0-9]*"))


def assert_equals_its_replay(myelin):
    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run")
    assert myelin.export("again", "synapses").count("\n2,") == ROWS


def test_only_holders_have_them_and_a_bad_piece_is_found_and_replaced(myelin, model, tmp_path):
    myelin.run(model("node"), "run", 200, "--nodes", 4)
    data = [tmp_path / f"run/nodes/node{index}" for index in range(4)]
    assert [len(pieces_in(folder)) for folder in data] == [PIECES, PIECES, 0, 0]
    assert all(next(folder.glob("*/setup")).stat().st_size < 10_000 for folder in data)

    shutil.copy(*pieces_in(data[0])[:2])
    assert "node0" in myelin("verify", "run", status=1).stdout
    myelin("resume", "run", "--ticks", 400)
    myelin("verify", "run", "--rebuild")

    # The run's folder has them too.
    for folder in data[:2]:
        pieces_in(folder)[2].unlink()
    myelin("verify", "run", status=1)
    myelin("resume", "run", "--ticks", 600)
    myelin("verify", "run", "--rebuild")
    assert_equals_its_replay(myelin)


@pytest.mark.parametrize("copies", [1, 2])
def test_they_outlive_both_homes_and_the_command(myelin, model, tmp_path, copies):
    cluster = Cluster(myelin, 5).start()
    data = [tmp_path / f"data{index}" for index in range(5)]
    options = ["--cluster", cluster.file, "--copies", copies]
    command = myelin.start("run", model("n"), "--out", "run", "--ticks", ENDLESS, *options)
    myelin.wait_for_saved("run", 300)
    command.process.kill()

    def holders():
        return {i for i, node in enumerate(myelin.status("run")["nodes"]) if "wired" in node["modules"]}

    def having_lists():
        return {index for index, folder in enumerate(data) if pieces_in(folder)}

    def saves_again():
        myelin.wait_for_saved("run", myelin.status("run")["tick"] + 300)

    for home in (0, 1):
        cluster.kill(home)
        shutil.rmtree(data[home])
        wait_until(lambda home=home: home not in holders(), "a substitute has everything")
        wait_until(lambda: not myelin.status("run")["short_of_copies"], "there are two copies")
        saves_again()
    assert sum(len(pieces_in(folder)) == PIECES for folder in data) >= 2

    cluster.start(0, 1)
    wait_until(lambda: holders() == having_lists() == {0, 1}, "the substitutes have let go")
    saves_again()
    myelin("stop", "run")
    wait_until(lambda: myelin("verify", "run", status=None).returncode == 0, "verify passes")
    assert_equals_its_replay(myelin)
    myelin("gather", "run", "--out", "kept")
    assert myelin.export("kept", "synapses") == myelin.export("again", "synapses")


def test_an_earlier_runs_lists_are_repaired_in_the_background(myelin, model, tmp_path):
    cluster = Cluster(myelin).start()
    myelin.run(model("n"), "run", 200, "--cluster", cluster.file)
    later = myelin.write(module("other", cells("cells", 1, "IF_curr_exp")), "later.toml")
    myelin.run(later, "later", 50, "--cluster", cluster.file)
    intact = [path.read_bytes() for path in pieces_in(tmp_path / "data0")]

    def restore(home):
        cluster.start(home)
        wait_until(lambda: len(pieces_in(tmp_path / f"data{home}")) == PIECES, "the pieces are back")
        wait_until(lambda: myelin("verify", "run", status=None).returncode == 0, "verify passes")
        assert [path.read_bytes() for path in pieces_in(tmp_path / f"data{home}")] == intact

    for home in (0, 1):
        cluster.kill(home)
        shutil.rmtree(tmp_path / f"data{home}")
        restore(home)
    cluster.kill(0)
    shutil.copy(*pieces_in(tmp_path / "data0")[:2])
    restore(0)
    myelin("resume", "run", "--ticks", 400)
    assert_equals_its_replay(myelin)
