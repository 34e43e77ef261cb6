"""Runs on nodes that were started separately."""

import contextlib
import random
import re
import signal

import pytest
from cluster import Cluster
from models import noisy_ring

ENDLESS = 10**7


@pytest.fixture
def model(myelin):
    return myelin.write(noisy_ring())


def start_run(myelin, cluster, model):
    command = myelin.start(
        "run", model, "--out", "run", "--ticks", ENDLESS, "--cluster", cluster.file, "--rover"
    )
    myelin.wait_for_saved("run", 300)
    return command


def assert_equals_local_replay(myelin):
    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run")


def test_check_asks_running_nodes_for_their_threads_and_the_round_trip(myelin, model):
    cluster = Cluster(myelin)
    bare = myelin.write((myelin.folder / cluster.file).read_text().replace("threads = 1\n", ""), "bare.toml")
    assert "1.60 ms, assumed" in myelin("check", model, "--cluster", bare).stdout
    myelin.start("node", "--cluster", bare, "--name", "n1", "--data", "data1", "--threads", 13).wait_for(
        "listens"
    )
    text = myelin("check", model, "--cluster", bare).stdout
    assert re.search(r"\n  n1 +13 ", text) and "measured under load" in text
    assert "90.00 ms, as given" in myelin("check", model, "--cluster", bare, "--round-trip", 90).stdout


def test_one_run_after_another(myelin, model):
    cluster = Cluster(myelin, 4).start()
    myelin("run", model, "--out", "run", "--ticks", 600, "--cluster", cluster.file, "--rover")
    myelin.run(model, "second", 300, "--cluster", cluster.file, "--seed", 5, "--copies", 1)
    myelin("replay", "run", "--out", "third", "--cluster", cluster.file)
    assert myelin.digest("third") == myelin.digest("run")
    assert myelin.digest("second") == myelin.digest(myelin.run(model, "local", 300, "--seed", 5))

    myelin("resume", "run", "--ticks", 900)
    assert myelin.status("run")["saved_ticks"] == 900
    assert_equals_local_replay(myelin)
    for node in cluster.nodes.values():
        node.signal(signal.SIGTERM)
        node.wait()


def test_busy_cluster_refuses_another_run(myelin, model, tmp_path):
    cluster = Cluster(myelin).start()
    command = start_run(myelin, cluster, model)
    result = myelin("run", model, "--out", "other", "--ticks", 50, "--cluster", cluster.file, status=1)
    assert "another run is in progress" in result.stderr
    assert not (tmp_path / "other").exists()

    command.process.kill()
    myelin.wait_for_saved("run", myelin.status("run")["saved_ticks"] + 100)
    myelin("stop", "run")
    myelin.run(model, "other", 50, "--cluster", cluster.file)
    assert_equals_local_replay(myelin)


def test_wrong_key_is_named_and_harms_nothing(myelin, model, tmp_path):
    cluster = Cluster(myelin).start()
    myelin("keygen", "other.key")
    foreign = cluster.write("foreign.toml", "other.key")
    result = myelin("run", model, "--out", "run", "--ticks", 50, "--cluster", foreign, status=1)
    assert "key" in result.stderr
    assert not (tmp_path / "run").exists()
    myelin.run(model, "run", 50, "--cluster", cluster.file)


def test_run_starts_without_one_node(myelin, model):
    cluster = Cluster(myelin, 4).start(1, 2, 3)
    myelin.run(model, "run", 300, "--cluster", cluster.file)
    assert_equals_local_replay(myelin)


def test_garbage_on_a_port_harms_nothing(myelin, model):
    cluster = Cluster(myelin).start()
    command = start_run(myelin, cluster, model)
    payloads = [b"", b"GET / HTTP/1.1\r\n\r\n", b"\xff" * 64, random.Random(1).randbytes(200_000)]
    with contextlib.ExitStack() as connections:
        for index in cluster.nodes:
            for payload in payloads:
                with contextlib.suppress(ConnectionError):
                    connections.enter_context(cluster.connect(index)).sendall(payload)
        myelin.wait_for_saved("run", myelin.status("run")["saved_ticks"] + 500)
    command.signal(signal.SIGINT)
    command.wait(status=1)
    assert [node.process.poll() for node in cluster.nodes.values()] == [None] * 3
    assert_equals_local_replay(myelin)


def test_a_node_does_not_start_twice(myelin):
    cluster = Cluster(myelin).start(0)
    for name, data, cause in [("n0", "elsewhere", "in use"), ("n1", "data0", "another node is using")]:
        result = myelin("node", "--cluster", cluster.file, "--name", name, "--data", data, status=1)
        assert cause in result.stderr


def test_resume_takes_over_a_run_whose_command_died(myelin, model):
    cluster = Cluster(myelin).start()
    start_run(myelin, cluster, model).process.kill()
    resumed = myelin.start("resume", "run", "--ticks", 2 * ENDLESS)
    resumed.wait_for(f"of {2 * ENDLESS}")
    resumed.signal(signal.SIGINT)
    resumed.wait(status=1)
    assert_equals_local_replay(myelin)


@pytest.mark.parametrize("gone_for_good", [False, True])
def test_resume_after_every_machine_crashed(myelin, model, gone_for_good):
    cluster = Cluster(myelin, 4).start()
    start_run(myelin, cluster, model)
    status = myelin.status("run")
    member = int(myelin.leader("run")["name"][1:])
    cluster.kill()
    myelin.end_all()

    cluster.start(*(index for index in range(4) if index != member or not gone_for_good))
    resumed = myelin.start("resume", "run", *([f"--without=n{member}"] if gone_for_good else []))
    myelin.wait_for_saved("run", status["saved_ticks"] + 2000)
    resumed.signal(signal.SIGINT)
    resumed.wait(status=1)
    assert_equals_local_replay(myelin)
