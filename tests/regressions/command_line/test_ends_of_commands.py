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
from verdict import BrokenPromise, promise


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


def kill_once_it_has_a_folder(cli, *arguments):
    command = with_fault(cli, "bind", "delay_enter=1000s").start(*arguments)  # its nodes get no ports
    await_folder(cli, "run")
    for pid, words in cli.processes().items():
        if "--out" in words:
            os.kill(pid, signal.SIGKILL)
    command.process.wait()


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="it looks like a run whose disks are all lost")
def test_a_run_whose_command_died_before_it_began_is_resumed(cli):
    kill_once_it_has_a_folder(cli, "run", cli.write(ring(3)), "--out", "run", "--ticks", 300, *QUICK)
    resume = attempt(cli, "resume", "run")
    with promise():
        assert resume.returncode == 0, resume.stderr


def test_the_folder_of_a_run_that_never_began_can_be_deleted_and_used_again(cli):
    arguments = ("run", cli.write(ring(3)), "--out", "run", "--ticks", 300, *QUICK)
    kill_once_it_has_a_folder(cli, *arguments)
    assert "already holds a run" in cli(*arguments, status=2).stderr
    Path("run/.replacing-1234-run.json").touch()  # as a kill in the middle of a write leaves it
    cli("delete", "run", "--yes")
    with promise():
        cli(*arguments)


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
