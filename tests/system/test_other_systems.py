"""On machines that differ from this one, as other_systems.cpp has them."""

import contextlib
import socket

import pytest
from cluster import Cluster
from harness import wait_until
from models import noisy_ring
from test_launch import write_cluster


@pytest.fixture(autouse=True)
def elsewhere(myelin):
    myelin.environment["LD_PRELOAD"] = str(myelin.program.parent / "tests" / "libother_systems.so")


def free_ports(count):
    with contextlib.ExitStack() as held:
        return [
            held.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1] for _ in range(count)
        ]


def test_a_name_without_an_answer_holds_up_no_other(myelin):
    addresses = zip(["silent.test", "one.test", "two.test"], free_ports(3))
    file = write_cluster(myelin, addresses, [str(myelin.program)], n0={"launch": []})
    myelin.run(myelin.write(noisy_ring()), "run", 200, "--cluster", file)
    assert myelin.status("run")["saved_ticks"] == 200


def test_the_demo_runs_on_nfs_and_names_a_capped_buffer(myelin):
    myelin("demo", "--out", "run", "--ticks", 300, "--neurons", 500)
    assert (myelin.folder / "run" / "rover.json").exists()
    logs = "".join(log.read_text() for log in (myelin.folder / "run" / "logs").iterdir())
    assert "net.core.rmem_max holds a UDP buffer to " in logs


def test_new_names_are_synced_into_their_folders(myelin):
    for name in ("keys", "tables"):
        (myelin.folder / name).mkdir()
    myelin.run(myelin.write(noisy_ring()), "runs/today/first/", 50)
    myelin("gather", "runs/today/first", "--out", "results/today/first")
    myelin("keygen", "keys/new")
    myelin("export", "runs/today/first", "spikes", "--output", "tables/spikes.csv")
    synced = (myelin.folder / "synced.txt").read_text().splitlines()
    for folder in ("", "runs", "runs/today", "results", "results/today", "keys", "tables"):
        assert str(myelin.folder / folder) in synced


def test_a_name_for_another_nodes_address_is_not_another_machine(myelin):
    addresses = [("one.test", 7400), ("127.0.0.1", 7401), ("127.0.0.3", 7402)]
    file = write_cluster(myelin, addresses, [str(myelin.program)])
    result = myelin(
        "run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 1, "--cluster", file, status=2
    )
    assert "needs three machines, and this has 2" in result.stderr


def test_a_client_that_loses_a_node_looks_up_no_other_nodes_name(myelin):
    """It would wait for them on the thread that sends its samples."""
    cluster = Cluster(myelin, 4)
    cluster.addresses[0] = ("one.test", free_ports(1)[0])
    cluster.write(cluster.file, "cluster.key")
    cluster.start()
    myelin.start(
        "run", myelin.write(noisy_ring()), "--out", "run", "--ticks", 10**7, "--cluster", cluster.file
    )
    myelin.wait_for_saved("run", 1)
    rover = myelin.start("rover", "run")
    wait_until(lambda: myelin.rows("run", "inputs"), "the rover sends")

    def look_ups():
        return (myelin.folder / "look-ups.txt").read_text().splitlines().count(f"{rover.pid} one.test")

    before = look_ups()
    cluster.kill(3)
    myelin.wait_for_saved("run", myelin.status("run")["tick"] + 3000)
    assert look_ups() == before


def test_the_run_log_and_the_rovers_path_are_synced(myelin):
    myelin.run(myelin.write(noisy_ring()), "run", 200, "--rover")
    synced = (myelin.folder / "synced.txt").read_text().splitlines()
    assert {str(myelin.folder / "run" / name) for name in ("run.log", "rover_path.csv")} <= set(synced)
