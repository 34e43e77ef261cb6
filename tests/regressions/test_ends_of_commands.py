"""A command that is stopped or killed leaves nothing in the way, and hides nothing that it has left."""

import json
import os
import signal
from pathlib import Path

import myelin
import pytest
from bad_disks import inject, with_fault
from commands import ENDLESS, QUICK, attempt, await_folder, await_verified, begin, ends_within, finish
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import ring
from verdict import promise


def error_of(call):
    try:
        return call()
    except myelin.RunError as error:
        return error


def with_a_job_on_a_cluster(cli):
    lab = Lab(cli).start()
    job = myelin.start(cli.write(ring(3)), "run", ENDLESS, cluster=lab.file)
    cli.wait_for_saved("run", 100)
    return lab, job


@pytest.mark.parametrize("fault", ["paused nodes", "killed command"])
def test_a_jobs_stop_raises_if_the_cluster_goes_on(cli, fault):
    lab, job = with_a_job_on_a_cluster(cli)
    if fault == "paused nodes":
        lab.signal(signal.SIGSTOP)
    else:
        os.kill(int(json.loads(Path("run/run.json").read_text())["options"]["made_by_pid"]), signal.SIGKILL)
        wait_until(job.done, "the command has died")
    error = error_of(job.stop)
    with promise():
        assert f"myelin stop {job.path}" in str(error)
    job.stop()


def test_a_stop_that_fails_does_not_hide_the_exception_that_caused_it(cli):
    lab, job = with_a_job_on_a_cluster(cli)
    lab.signal(signal.SIGSTOP)
    with pytest.warns(RuntimeWarning, match="myelin stop"), pytest.raises(KeyError), job:
        raise KeyError


def kill_once_it_has_a_folder(cli, lab, *arguments):
    # Local nodes get no ports, and a cluster's hear nothing in time.
    fault = ("connect", "delay_enter=1s") if lab else ("bind", "delay_enter=1000s")
    command = with_fault(cli, *fault).start(*arguments)
    await_folder(cli, "run")
    for pid, words in cli.processes().items():
        if "--out" in words:
            os.kill(pid, signal.SIGKILL)
    command.process.wait()


@pytest.mark.parametrize("place", ["local", "cluster"])
@pytest.mark.parametrize("command", ["run", "replay"])
def test_a_command_that_died_before_its_run_began_can_be_given_again(cli, place, command):
    lab = Lab(cli).start() if place == "cluster" else None
    model = cli.write(ring(3))
    cli("run", model, "--out", "source", "--ticks", 300, *QUICK)
    subject = model if command == "run" else "source"
    arguments = (command, subject, "--out", "run", "--ticks", 300, *QUICK, *(ON_CLUSTER if lab else ()))
    kill_once_it_has_a_folder(cli, lab, *arguments)

    again = attempt(cli, *arguments)
    with promise():
        assert again.returncode == 0, again.stderr
    assert cli.digest("run") == cli.digest("source")


@pytest.mark.parametrize("place", ["local", "cluster"])
def test_a_run_that_began_unseen_by_its_command_is_not_replaced(cli, place):
    lab = Lab(cli).start() if place == "cluster" else None
    arguments = (
        "run",
        cli.write(ring(3)),
        "--out",
        "run",
        "--ticks",
        300,
        *QUICK,
        *(ON_CLUSTER if lab else ()),
    )
    cli(*arguments)
    digest = cli.digest("run")
    manifest = json.loads(Path("run/run.json").read_text())
    assert "unbegun" not in manifest["options"]
    manifest["options"]["unbegun"] = "yes"
    Path("run/run.json").write_text(json.dumps(manifest))

    assert "already holds a run" in cli(*arguments, status=2).stderr
    if lab:
        lab.shut_down()
        lab.lose_disk(0)
        lab.start(0)
        assert "already holds a run" in cli(*arguments, status=2).stderr
        lab.start(1, 2)
    assert cli.digest("run") == digest


def test_ctrl_c_ends_a_gather_that_waits_for_a_nodes_disk(cli):
    lab = Lab(cli).start()
    cli.run(cli.write(ring(3)), "run", 1000, "--snapshot-at", 500, *ON_CLUSTER)
    await_verified(cli, "run")
    snapshots = [file.resolve() for file in Path().glob("data*/*/snapshots/*/*")]
    for node in lab.nodes.values():
        inject(cli, node, "pread64", "delay_enter=1000s", snapshots)

    gather = begin(cli, "gather", "run", "--out", "gathered")
    gather.wait_for("waiting for disks")
    gather.signal(signal.SIGINT)
    with promise():
        assert ends_within(30, gather)
    assert finish(gather).returncode == 1
    assert not list(Path().glob("gathered*"))
