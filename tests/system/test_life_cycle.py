"""Edits of the cluster file, and runs that are halted or have crashed."""

import itertools
import json
import shutil
import signal

import pytest
from cluster import Cluster
from harness import PATIENCE_S, Myelin, wait_until
from models import noisy_ring

ENDLESS = 10**7


@pytest.fixture
def model(myelin):
    return myelin.write(noisy_ring())


def edit(cluster, listed):
    """Restarts the nodes with a file that lists these, in this order."""
    cluster.kill()
    cluster.listed = listed
    cluster.write(cluster.file, "cluster.key")
    cluster.start()


def start_run(myelin, model, *options):
    command = myelin.start("run", model, "--out", "run", "--ticks", ENDLESS, *options)
    return command, myelin.wait_for_saved("run", 300)


def two_members_with_no_module_in_common(status):
    members = [node for node in status["nodes"] if "input_log" in node["roles"]]
    pairs = itertools.combinations(members, 2)
    pair = next(pair for pair in pairs if not set(pair[0]["modules"]) & set(pair[1]["modules"]))
    return [int(node["name"][1:]) for node in pair]


def assert_is_an_undisturbed_run(myelin, model, run):
    ticks = myelin.status(run)["saved_ticks"]
    assert myelin.digest(run) == myelin.digest(myelin.run(model, f"undisturbed-{ticks}", ticks))


def test_a_run_is_resumed_while_every_machine_is_replaced(myelin, model):
    cluster = Cluster(myelin, 6)
    edit(cluster, [0, 1, 2])
    myelin.run(model, "run", 300, "--cluster", cluster.file)
    for ticks, listed in [(600, [3, 2, 1]), (900, [2, 4, 3]), (1200, [5, 3, 4])]:
        edit(cluster, listed)
        myelin("resume", "run", "--ticks", ticks)
    status = myelin.status("run")
    assert status["saved_ticks"] == 1200
    assert [node["name"] for node in status["nodes"]] == ["n3", "n4", "n5"]
    assert_is_an_undisturbed_run(myelin, model, "run")


def test_an_earlier_run_is_resumed_from_the_copies_on_added_machines(myelin, model):
    cluster = Cluster(myelin, 6)
    edit(cluster, [0, 1, 2])
    myelin.run(model, "run", 4500, "--cluster", cluster.file)
    for listed in [[3, 2, 1], [2, 4, 3], [5, 3, 4]]:
        edit(cluster, listed)
        wait_until(lambda: myelin("verify", "run", status=None).returncode == 0, "it has two copies again")
    myelin("resume", "run", "--ticks", 4600)
    assert_is_an_undisturbed_run(myelin, model, "run")


@pytest.mark.parametrize("names_its_file", [True, False])
def test_a_folder_finds_nodes_that_have_all_moved(myelin, model, tmp_path, names_its_file):
    cluster = Cluster(myelin).start()
    digest = myelin.digest(myelin.run(model, "run", 300, "--cluster", cluster.file))
    if not names_its_file:
        manifest = json.loads((tmp_path / "run/run.json").read_text())
        del manifest["options"]["cluster"]
        (tmp_path / "run/run.json").write_text(json.dumps(manifest))
    cluster.addresses.append(cluster.addresses.pop(0))
    edit(cluster, [2, 0, 1])
    assert myelin.digest("run") == digest
    myelin("resume", "run", "--ticks", 600)
    assert_is_an_undisturbed_run(myelin, model, "run")


def test_a_running_command_follows_nodes_to_new_addresses(myelin, model):
    cluster = Cluster(myelin).start()
    command, _ = start_run(myelin, model, "--cluster", cluster.file)
    cluster.addresses.reverse()
    edit(cluster, [0, 1, 2])
    myelin.wait_for_saved("run", myelin.status("run")["saved_ticks"] + 300)
    myelin("stop", "run")
    assert "stopped with" in command.wait(1)


def test_a_node_with_an_older_file_refuses_a_new_run_by_name(myelin, model):
    cluster = Cluster(myelin, 4)
    edit(cluster, [0, 1, 2])
    cluster.listed = [3, 0, 1, 2]
    cluster.write(cluster.file, "cluster.key")
    result = myelin("run", model, "--out", "run", "--ticks", 50, "--cluster", cluster.file, status=1)
    assert "its cluster file lacks n3" in result.stderr


@pytest.mark.parametrize("back", [(0, 1, 2), (0, 1)])
def test_a_halted_run_keeps_its_cluster_until_it_is_stopped(myelin, model, back):
    cluster = Cluster(myelin).start()
    _, status = start_run(myelin, model, "--cluster", cluster.file)
    myelin.end_all()
    cluster.nodes.clear()
    cluster.start(*back)
    result = myelin("run", model, "--out", "other", "--ticks", 50, "--cluster", cluster.file, status=1)
    assert "halted" in result.stderr
    myelin("stop", "run", *([] if 2 in back else ["--without", "n2"]))
    if 2 not in back:
        cluster.start(2)
    myelin.run(model, "other", 50, "--cluster", cluster.file)
    assert myelin.status("run")["saved_ticks"] >= status["saved_ticks"]
    assert_is_an_undisturbed_run(myelin, model, "run")


def test_stop_ends_a_local_run_that_crashed(myelin, model):
    _, status = start_run(myelin, model)
    myelin.end_all()
    myelin("stop", "run")
    myelin("gather", "run", "--out", "gathered")
    saved = myelin.status("gathered")["saved_ticks"]
    assert saved >= status["saved_ticks"]
    assert_is_an_undisturbed_run(myelin, model, "gathered")
    myelin("resume", "run", "--ticks", saved + 100)
    myelin("verify", "run")
    assert_is_an_undisturbed_run(myelin, model, "run")


def test_stop_ends_a_run_that_lost_two_members_disks(myelin, model, tmp_path):
    cluster = Cluster(myelin, 5).start()
    command, status = start_run(myelin, model, "--cluster", cluster.file)
    myelin.wait_for_saved("run", status["saved_ticks"] + 100)
    lost = two_members_with_no_module_in_common(status)
    command.signal(signal.SIGSTOP)
    cluster.kill(*lost)
    for index in lost:
        shutil.rmtree(tmp_path / f"data{index}")
    cluster.start(*lost)
    command.signal(signal.SIGCONT)

    myelin("stop", "run")
    command.wait(1)
    myelin.run(model, "other", 50, "--cluster", cluster.file)
    myelin("gather", "run", "--out", "gathered")
    assert myelin.status("gathered")["saved_ticks"] >= status["saved_ticks"]
    assert_is_an_undisturbed_run(myelin, model, "gathered")


def test_the_command_gives_up_on_lost_logs_but_not_on_restarted_members(myelin, model, tmp_path):
    """The second cluster's 20 s, which begin later, are the measure of the first one's."""
    other = Myelin(myelin.program, tmp_path / "other")
    other.folder.mkdir()
    other.environment = myelin.environment
    clusters = [Cluster(each).start() for each in (myelin, other)]
    other.write(noisy_ring())
    waiting, hopeless = (start_run(each, model, "--cluster", "cluster.toml")[0] for each in (myelin, other))
    clusters[0].kill()
    clusters[0].start(0, 1)  # they cannot vote until they have heard the third
    clusters[1].kill()
    for index in (0, 1):
        shutil.rmtree(other.folder / f"data{index}")
    clusters[1].start()

    assert "no longer have it" in hopeless.wait(1)
    clusters[0].start(2)
    myelin.wait_for_saved("run", myelin.wait_for_saved("run", 1)["saved_ticks"] + 1000)
    assert waiting.process.poll() is None, waiting.stderr()


def test_a_stop_that_one_member_stored_reaches_the_others_when_they_return(myelin, model):
    cluster = Cluster(myelin).start()
    command, status = start_run(myelin, model, "--cluster", cluster.file)
    cluster.kill(1, 2)
    assert "--without n1 --without n2" in myelin("stop", "run", status=1).stderr
    myelin("stop", "run", "--without", "n1", "--without", "n2")
    command.wait(1)
    cluster.start(1, 2)
    wait_until(
        lambda: myelin("gather", "run", "--out", "gathered", status=None).returncode == 0, "it is over"
    )
    assert myelin.status("gathered")["saved_ticks"] >= status["saved_ticks"]
    assert_is_an_undisturbed_run(myelin, model, "gathered")
    myelin.run(model, "other", 50, "--cluster", cluster.file)


def test_a_refused_run_leaves_nothing_on_the_node_that_took_it(myelin, model):
    cluster = Cluster(myelin, 4)
    edit(cluster, [0, 1, 2])
    start_run(myelin, model, "--cluster", cluster.file)
    cluster.listed = [0, 1, 2, 3]
    cluster.write(cluster.file, "cluster.key")
    cluster.start(3)
    myelin("run", model, "--out", "refused", "--ticks", 50, "--cluster", cluster.file, status=1)
    runs = json.loads(myelin("cluster", "runs", cluster.file, "--json").stdout)["runs"]
    assert [run["state"] for run in runs] == ["running"]


def test_runs_that_start_at_once_do_not_take_each_others_nodes(myelin, model):
    cluster = Cluster(myelin, 5).start()
    options = ["--ticks", 300, "--cluster", cluster.file]
    for attempt in range(3):
        commands = [myelin.start("run", model, "--out", f"run{attempt}{side}", *options) for side in "ab"]
        for command in commands:
            assert command.process.wait(PATIENCE_S) == 0 or "another run is" in command.stderr(), (
                command.stderr()
            )
    myelin("run", model, "--out", "alone", *options)


def test_a_run_that_was_stopped_without_two_members_goes_on_once_they_are_retired(myelin, model):
    cluster = Cluster(myelin, 5).start()
    command, status = start_run(myelin, model, "--cluster", cluster.file)
    myelin.wait_for_saved("run", status["saved_ticks"] + 100)
    lost = two_members_with_no_module_in_common(status)
    cluster.kill(*lost)
    without = [word for index in sorted(lost) for word in ("--without", f"n{index}")]
    assert " ".join(without) in myelin("stop", "run", status=1).stderr
    myelin("stop", "run", *without)
    command.wait(1)

    edit(cluster, [index for index in range(5) if index not in lost])
    assert len(myelin("stop", "run").stderr.splitlines()) == 1
    saved = myelin.status("run")["saved_ticks"]
    assert saved >= status["saved_ticks"]
    myelin("resume", "run", "--ticks", saved + 100)
    assert_is_an_undisturbed_run(myelin, model, "run")
