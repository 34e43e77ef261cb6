"""No interruption, setting or size makes a command hang, hoard memory, or leave a cluster blocked."""

import json
import signal
import time
from pathlib import Path

import myelin
import numpy as np
import pytest
from bad_disks import with_fault
from commands import ENDLESS, QUICK, attempt, kill, retry, run_id, saved_if_any, status_and_peak_mb, within
from harness import PATIENCE_S, wait_until
from lab import ON_CLUSTER, Lab
from robots import LOCKSTEP, start_run
from small_models import rover_ring, small_learner, touch
from verdict import promise

# A configuration of OpenSSL under which no handshake with a node succeeds.
OLD_TLS = """openssl_conf = init
[init]
ssl_conf = ssl
[ssl]
system_default = all
[all]
MaxProtocol = TLSv1.2
"""


def test_an_interrupted_fork_does_not_block_the_cluster(cli):
    lab = Lab(cli).start()
    cli.run(cli.write(rover_ring(3, 1600)), "parent", 30000, *ON_CLUSTER)
    fork = cli.start(
        "fork", "parent", "--at", 20000, "--ticks", 21000, "--out", "fork", "--pace", "off", *ON_CLUSTER
    )
    wait_until(lambda: Path("fork").exists() or saved_if_any(cli, f"fork.past-{fork.pid}"), "it recomputes")
    lab.kill()
    fork.signal(signal.SIGINT)
    fork.process.wait(PATIENCE_S)
    lab.start()
    time.sleep(3)

    for left in Path().glob("fork*/run.json"):
        attempt(cli, "stop", left.parent)
    for run in json.loads(cli("cluster", "runs", lab.file, "--json").stdout)["runs"]:
        if run["state"] != "over":
            attempt(cli, "stop", run["id"], *ON_CLUSTER)
            attempt(cli, "delete", run["id"], "--yes", *ON_CLUSTER)

    following = attempt(
        cli, "run", "model.toml", "--out", "next", "--ticks", 300, "--pace", "off", *ON_CLUSTER
    )
    with promise():
        assert following.returncode == 0, following.stderr


@pytest.mark.parametrize("command", ["run", "replay"])
def test_a_start_that_is_interrupted_before_its_nodes_answer_does_not_block_the_cluster(cli, command):
    cli.run(cli.write(touch()), "source", 200)
    lab = Lab(cli)
    lab.start_under(with_fault(cli, "fdatasync", "delay_enter=300ms"))
    subject = ("model.toml", "--ticks", ENDLESS) if command == "run" else ("source",)
    start = cli.start(command, *subject, "--out", "run", *ON_CLUSTER)
    wait_until(lambda: len(list(Path().glob("data*/*/input-log"))) == 3, "the nodes are opening the run")
    lab.signal(signal.SIGSTOP)
    start.signal(signal.SIGINT)
    assert start.process.wait(PATIENCE_S) == 1
    lab.signal(signal.SIGCONT)

    with promise():
        assert Path("run/run.json").exists()
    assert retry(cli, "stop", "run").returncode == 0
    cli("run", "model.toml", "--out", "next", "--ticks", 300, *ON_CLUSTER)


@pytest.mark.parametrize("halted", [True, False])
def test_a_run_whose_folder_is_lost_is_stopped_by_its_id(cli, halted):
    lab = Lab(cli).start()
    command = start_run(cli, touch())
    saved = cli.wait_for_saved("run", 500)["saved_ticks"]
    kill(command)
    if halted:
        lab.kill()
        lab.start()
    lost = run_id(cli, "run")
    Path("run").rename("found")
    following = ("run", "model.toml", "--out", "next", "--ticks", 300, *ON_CLUSTER)
    with promise():
        assert lost in cli(*following, status=1).stderr
        assert attempt(cli, "stop", lost, *ON_CLUSTER).returncode == 0
    cli(*following)
    assert cli.status("found")["saved_ticks"] >= saved
    cli("resume", "found", "--ticks", saved_if_any(cli, "found") + 500)
    cli("stop", "0" * 15 + "1", *ON_CLUSTER, status=2)


@pytest.mark.parametrize("deleted", [False, True])
def test_a_node_that_is_cut_from_the_others_and_missed_an_end_refuses_no_run(cli, wired, deleted):
    lab = wired(4).start()
    start_run(cli, touch())
    cli.wait_for_saved("run", 100)
    lab.network.cut([1], lab.others(1))
    cli("stop", "run")
    wait_until(lambda: not Path("run/.lock").exists(), "the command has ended")
    if deleted:
        lab.network.cut([1], ["desk"])
        cli("delete", "run", "--yes")
        lab.network.heal()
        lab.network.cut([1], lab.others(1))

    for out in ("second", "third"):
        following = attempt(cli, "run", "model.toml", "--out", out, "--ticks", 300, *ON_CLUSTER)
        with promise():
            assert following.returncode == 0, following.stderr


def test_a_local_run_does_not_wait_for_ever_for_nodes_that_it_cannot_reach(cli):
    walled = with_fault(cli, "connect", "error=EHOSTUNREACH")
    run = attempt(
        walled, "run", cli.write(small_learner()), "--out", "run", "--ticks", 500, *QUICK, seconds=100
    )
    with promise():
        assert run.returncode == 1
        assert "No route to host" in run.stderr


def test_the_machines_tls_settings_do_not_keep_a_run_from_its_nodes(cli):
    cli.environment["OPENSSL_CONF"] = str(cli.folder / cli.write(OLD_TLS, "openssl.cnf"))
    run = attempt(cli, "run", cli.write(small_learner()), "--out", "run", "--ticks", 500, *QUICK, seconds=75)
    with promise():
        assert run.returncode == 0, run.stderr[-200:]


def test_the_greatest_link_delay_does_not_fail_the_run(cli):
    options = [cli.write(rover_ring(3, 32)), "--ticks", 8, *QUICK, "--link-delay", "1000+1000"]
    runs = [cli.start("run", *options, "--out", out) for out in ("one", "two", "three")]
    within(110, lambda: all(run.process.poll() is not None for run in runs))  # they may take any time
    with promise():
        assert [run.stderr()[-200:] for run in runs if run.process.poll() == 1] == []


def test_reading_five_inputs_takes_no_more_memory_in_a_long_run(cli):
    def mb_more_than_for_spikes(ticks):
        draw = np.random.default_rng(1)
        with (
            myelin.start(cli.write(touch(1024)), f"run{ticks}", ticks, **LOCKSTEP) as job,
            job.connect() as run,
        ):
            for _ in range(ticks // 500):
                run.step(500, {"touch": draw.random((500, 1024), np.float32) - 6})
        exports = [
            status_and_peak_mb(cli, "export", job.path, table, "--to", 5) for table in ("inputs", "spikes")
        ]
        (statuses, (for_inputs, for_spikes)) = zip(*exports)
        assert statuses == (0, 0)
        return for_inputs - for_spikes

    short, long = mb_more_than_for_spikes(2000), mb_more_than_for_spikes(60000)
    with promise():
        assert long - short <= 120
