"""A disk that is slow is not hung, and commands wait out a stall that leaves them too few disks."""

import contextlib
import re
import signal

import pytest
from bad_disks import SYNCS, inject, with_fault
from commands import attempt, await_verified, begin, ends_within, finish, within
from harness import wait_until
from lab import ON_CLUSTER, Lab
from robots import start_run
from small_models import ring
from verdict import promise

WAITING = re.compile("waiting for disks that do not answer: n|waiting for .* its disk does not answer")


@contextlib.contextmanager
def stall(lab, *indices):
    faults = [inject(lab.myelin, lab.nodes[index], SYNCS, "delay_enter=1000s") for index in indices]
    yield
    for fault in faults:
        fault.signal(signal.SIGKILL)


def await_overdue(lab):
    """Gives the input log's members, once the disks of two are overdue."""

    def members_if_overdue():
        degraded = lab.myelin.status("run")["degraded"]
        members = lab.with_role("run", "input_log")
        overdue = sum(f"node n{index}: its disk does not answer" in degraded for index in members)
        return overdue >= 2 and members

    return wait_until(members_if_overdue, "two members' disks are overdue")


def begin_until_it_waits(cli, *arguments):
    command = begin(cli, *arguments)
    within(60, lambda: WAITING.search(command.stderr()) or command.process.poll() is not None)
    return command


def with_a_run_going(cli, size):
    lab = Lab(cli, size).start()
    run = start_run(cli, ring())
    cli.wait_for_saved("run", 500)
    return lab, run


def with_a_finished_run(cli):
    lab = Lab(cli, 4).start()
    cli.run(cli.write(ring()), "run", 500, *ON_CLUSTER)
    await_verified(cli, "run")
    return lab


def expect_to_have_waited(result):
    with promise():
        assert result.returncode == 0, result.stderr
        assert WAITING.search(result.stderr)
        assert "--without" not in result.stderr


def test_a_run_starts_where_each_sync_is_slow(cli):
    Lab(cli, 4).start_under(with_fault(cli, SYNCS, "delay_enter=1500ms"))
    run = attempt(cli, "run", cli.write(ring()), "--out", "run", "--ticks", 500, *ON_CLUSTER, seconds=200)
    with promise():
        assert run.returncode == 0, run.stderr
        assert "its disk" not in run.stderr


def test_a_stop_in_a_stall_of_all_disks_names_the_runs_last_tick(cli):
    lab, _ = with_a_run_going(cli, 4)
    with stall(lab, *lab.listed):
        await_overdue(lab)
        command = begin_until_it_waits(cli, "stop", "run")
    stop = finish(command)
    expect_to_have_waited(stop)
    wait_until(lambda: cli.status("run")["phase"] == "finished", "the run has ended")
    with promise():
        assert int(re.search(r"saved tick (\d+)", stop.stderr)[1]) == cli.status("run")["saved_ticks"]


@pytest.mark.parametrize("gives_one_up", [False, True])
def test_a_resume_in_a_stall_keeps_all_that_was_saved(cli, gives_one_up):
    lab, run = with_a_run_going(cli, 5)
    saved = cli.status("run")["saved_ticks"]
    digest = cli("digest", "run", "--to", saved).stdout
    with stall(lab, *lab.listed):
        members = await_overdue(lab)
        run.signal(signal.SIGKILL)
        run.process.wait()
        saved_by_now = cli.status("run")["saved_ticks"]
        without = ["--without", f"n{members[0]}"] if gives_one_up else []
        if gives_one_up:
            lab.signal(signal.SIGKILL, members[0])  # it cannot be waited for until strace lets go
        command = begin_until_it_waits(cli, "resume", "run", "--ticks", saved_by_now + 30_000, *without)
    with promise():
        assert WAITING.search(command.stderr())
        assert command.process.poll() is None
    cli.wait_for_saved("run", saved_by_now + 500)
    with promise():
        assert cli("digest", "run", "--to", saved).stdout == digest


def test_a_resume_of_a_finished_run_waits_out_a_stall(cli):
    lab = with_a_finished_run(cli)
    with stall(lab, *lab.listed):
        command = begin_until_it_waits(cli, "resume", "run", "--ticks", 1000)
        ends_within(25, command)  # it gives members 20 s to elect a leader
    expect_to_have_waited(finish(command))
    await_verified(cli, "run")


def test_a_delete_waits_out_a_stall(cli):
    lab = with_a_finished_run(cli)
    with stall(lab, *lab.listed):
        command = begin_until_it_waits(cli, "delete", "run", "--yes")
    expect_to_have_waited(finish(command))


def test_a_delete_does_without_one_hung_disk(cli):
    lab = with_a_finished_run(cli)
    with stall(lab, 0):
        delete = attempt(cli, "delete", "run", "--yes", seconds=100)
    with promise():
        assert delete.returncode == 0, delete.stderr
        assert "once they are back from: n0" in delete.stderr


def test_a_fork_waits_out_a_stall(cli):
    lab = with_a_finished_run(cli)
    with stall(lab, *lab.listed):
        command = begin_until_it_waits(
            cli, "fork", "run", "--at", 300, "--ticks", 600, "--out", "fork", *ON_CLUSTER
        )
    expect_to_have_waited(finish(command))
    assert cli("digest", "fork", "--to", 500).stdout == cli("digest", "run").stdout
