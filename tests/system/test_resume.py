"""However a local run is interrupted, going on gives the record of one that never was."""

import os
import shutil
import signal
import socket
import tomllib

import pytest
from harness import wait_until
from models import noisy_ring

ENDLESS = 10**7


def start(myelin, *options, ticks=ENDLESS):
    command = myelin.start("run", myelin.write(noisy_ring()), "--out", "run", "--ticks", ticks, *options)
    return command, myelin.wait_for_saved("run", 300)


def pids_of(myelin, command):
    return [pid for pid, words in myelin.processes().items() if words[1:2] == [command]]


def assert_equals_replay(myelin):
    myelin("verify", "run")
    myelin("replay", "run", "--out", "again")
    assert myelin.digest("again") == myelin.digest("run")


def resume_and_compare(myelin):
    """Goes on for a few hundred ticks more."""
    saved = myelin.status("run")["saved_ticks"]
    before = myelin.export("run", "spikes", "--to", saved)
    myelin("resume", "run", "--ticks", saved + 1500)
    assert myelin.processes() == {}
    assert myelin.status("run")["saved_ticks"] == saved + 1500
    assert myelin.export("run", "spikes", "--to", saved) == before
    assert_equals_replay(myelin)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP], ids=lambda each: each.name)
def test_signal_stops_at_a_saved_tick(myelin, number):
    command, _ = start(myelin)
    os.killpg(command.pid, number)  # as a terminal does
    assert "myelin resume" in command.wait(status=1)
    assert myelin.processes() == {}
    resume_and_compare(myelin)
    whole = myelin.run("model.toml", "whole", myelin.status("run")["saved_ticks"])
    assert myelin.digest(whole) == myelin.digest("run")


def test_ctrl_c_ends_paused_nodes_too(myelin):
    command, status = start(myelin)
    for node in status["nodes"][:2]:
        os.kill(node["pid"], signal.SIGSTOP)
    command.signal(signal.SIGINT)
    command.wait_for("stopping")
    command.signal(signal.SIGINT)
    command.wait(status=1)
    assert myelin.processes() == {}
    resume_and_compare(myelin)


@pytest.mark.parametrize("options", ["--rover", "--copies 1 --nodes 4", "--rover --pace off"])
def test_resume_after_everything_is_killed(myelin, options):
    _, status = start(myelin, *options.split())
    myelin.end_all()
    assert myelin.status("run")["saved_ticks"] >= status["saved_ticks"]
    resume_and_compare(myelin)
    assert "resumed from the saved mark" in (myelin.folder / "run" / "run.log").read_text()


@pytest.mark.parametrize("lost", range(3))
def test_resume_without_one_data_folder(myelin, lost):
    _, status = start(myelin, "--rover")
    myelin.end_all()
    shutil.rmtree(status["nodes"][lost]["data"])
    resume_and_compare(myelin)


def test_resume_when_a_port_has_been_taken(myelin, tmp_path):
    myelin.run(myelin.write(noisy_ring()), "run", 100)
    host, port = tomllib.loads((tmp_path / "run" / "cluster.toml").read_text())["node"][0]["address"].split(
        ":"
    )
    with socket.create_server((host, int(port))):
        resume_and_compare(myelin)


def test_copy_of_a_folder_runs_beside_the_original(myelin, tmp_path):
    myelin.run(myelin.write(noisy_ring()), "run", 100)
    shutil.copytree(tmp_path / "run", tmp_path / "copy")
    for command in [myelin.start("resume", run, "--ticks", 3000) for run in ["run", "copy"]]:
        command.wait()
    assert myelin.digest("copy") == myelin.digest("run")
    myelin("verify", "copy")


def test_resume_counts_ticks_in_all_and_remembers_them(myelin):
    myelin.run(myelin.write(noisy_ring()), "run", 100)
    assert "already saved 100" in myelin("resume", "run", "--ticks", 99, status=2).stderr
    myelin("resume", "run")
    assert myelin.status("run")["saved_ticks"] == 100

    for options in [["--ticks", ENDLESS], []]:
        saved = myelin.status("run")["saved_ticks"]
        command = myelin.start("resume", "run", *options)
        myelin.wait_for_saved("run", saved + 1)
        assert "still running" in myelin("resume", "run", status=2).stderr
        myelin("stop", "run")
        command.wait(status=1)


def test_run_outlives_its_command(myelin):
    command, _ = start(myelin, "--rover", ticks=3000)
    command.process.kill()
    wait_until(lambda: not myelin.processes(), "the nodes and the rover have exited")
    assert myelin.status("run")["saved_ticks"] == 3000
    assert_equals_replay(myelin)


def test_resume_ends_the_orphans_first(myelin):
    command, status = start(myelin, "--rover")
    command.process.kill()
    orphans = set(myelin.processes()) - {command.pid}
    os.kill(status["nodes"][0]["pid"], signal.SIGSTOP)
    resumed = myelin.start("resume", "run")
    wait_until(lambda: not orphans & set(myelin.processes()), "the orphans are gone")
    myelin.wait_for_saved("run", myelin.status("run")["saved_ticks"] + 300)
    resumed.signal(signal.SIGINT)
    resumed.wait(status=1)
    assert myelin.processes() == {}
    assert_equals_replay(myelin)


@pytest.mark.parametrize(("victim", "count"), [("node", 1), ("node", 3), ("rover", 1)])
def test_killed_children_are_started_again(myelin, tmp_path, victim, count):
    command, _ = start(myelin, "--rover")
    everyone = pids_of(myelin, victim)
    killed = set(everyone[:count])
    for pid in killed:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: len(set(pids_of(myelin, victim)) - killed) == len(everyone), "they are back")
    myelin.wait_for_saved("run", myelin.status("run")["saved_ticks"] + 1000)
    command.signal(signal.SIGINT)
    command.wait(status=1)
    assert (tmp_path / "run" / "run.log").read_text().count("started again") == count
    assert_equals_replay(myelin)


def test_nodes_that_cannot_start_fail_the_command_with_their_cause(myelin, tmp_path):
    command, status = start(myelin)
    (tmp_path / "run" / "cluster.toml").write_text("nonsense = 1\n")
    for node in status["nodes"]:
        os.kill(node["pid"], signal.SIGKILL)
    message = command.wait(status=1)
    assert "keeps dying" in message
    assert "nonsense" in message
    assert myelin.processes() == {}
    resume_and_compare(myelin)
