"""A command reads a local run's data folders itself, and one of them may be on a disk that hangs."""

import json
import os
import re
import signal
from pathlib import Path
from types import SimpleNamespace

import pytest
from bad_disks import SYNCS, inject, strace_options, with_fault
from commands import ENDLESS, QUICK, attempt, begin, ends_within, finish, kill, under, within
from small_models import ring
from verdict import promise

ALL_CALLS = "%file,%desc"
END = re.compile(r"myelin ends with status (\d+)")


def on_hung_disks(cli, nodes, calls):
    folders = [Path(f"run/nodes/node{node}").resolve() for node in nodes]
    paths = [path for folder in folders for path in (folder, folder / ".lock", *folder.rglob("*"))]
    fault = strace_options(calls, "delay_enter=1000s", paths, os.devnull)
    return under(cli, "strace", "-D", "-f", "-qq", *fault)


def to_its_last_word(cli, *arguments):
    """The system keeps a process that has ended for as long as one of its calls hangs."""
    command = begin(cli, "--tell-status", *arguments)
    end = within(50, lambda: END.search(command.stderr()))
    cli.end_all()
    result = finish(command)
    result.returncode = end and int(end[1])
    return result


def with_a_finished_run(cli):
    cli("run", cli.write(ring()), "--out", "run", "--ticks", 1000, "--nodes", 3, *QUICK)
    return cli.digest("run")


@pytest.mark.parametrize("calls", ["openat", ALL_CALLS])
def test_a_local_run_is_read_beside_a_hung_disk(cli, calls):
    digest = with_a_finished_run(cli)
    read = to_its_last_word(on_hung_disks(cli, [1], calls), "digest", "run")
    with promise():
        assert (read.returncode, read.stdout) == (0, digest), read.stderr


@pytest.mark.parametrize(
    "command",
    [
        "gather run --out copy",
        "fork run --at 1000 --ticks 1100 --out copy --pace off",
        "stop run",
        "resume run --ticks 1100 --without node0",
        "delete run --yes",
    ],
)
def test_a_command_does_without_a_hung_local_disk(cli, command):
    with_a_finished_run(cli)
    result = to_its_last_word(on_hung_disks(cli, [0], ALL_CALLS), *command.split())
    with promise():
        assert result.returncode == 0, result.stderr
    if command.startswith("resume"):
        cli("resume", "run")
        cli("verify", "run", "--rebuild")


def test_checks_name_a_hung_local_disk(cli):
    with_a_finished_run(cli)
    hung = on_hung_disks(cli, [2], ALL_CALLS)
    status, verify = (
        to_its_last_word(hung, "status", "run", "--json"),
        to_its_last_word(hung, "verify", "run"),
    )
    with promise():
        assert (status.returncode, verify.returncode) == (0, 1)
        assert "node node2: its disk does not answer" in json.loads(status.stdout)["degraded"]
        assert "node2 does not answer" in verify.stdout


def test_a_stall_of_all_local_disks_is_named_and_waited_out(cli):
    with_a_finished_run(cli)
    verify = begin(on_hung_disks(cli, [0, 1, 2], ALL_CALLS), "verify", "run")
    with promise():
        assert within(30, lambda: "waiting for disks that do not answer: node0" in verify.stderr())
    for pid, words in cli.processes().items():
        if words[:1] == ["strace"]:
            os.kill(pid, signal.SIGKILL)
    result = finish(verify)
    with promise():
        assert result.returncode == 0, result


def test_a_write_to_a_local_disk_that_hangs_is_named(cli):
    cli.start("run", cli.write(ring()), "--out", "run", "--ticks", ENDLESS, "--threads", 1)
    cli.wait_for_saved("run", 500)
    cli.end_all()
    stop = begin(with_fault(cli, "rename", "delay_enter=1000s", everywhere=False), "stop", "run")
    with promise():
        assert within(30, lambda: "waiting for disks that do not answer: node" in stop.stderr())


def test_a_run_ends_though_a_killed_node_does_not(cli):
    run = begin(cli, "--tell-status", "run", cli.write(ring()), "--out", "run", "--ticks", ENDLESS)
    node = cli.wait_for_saved("run", 500)["nodes"][1]
    # Its parent cannot reap it while its tracer is paused.
    strace = inject(cli, SimpleNamespace(pid=node["pid"]), SYNCS, None)
    strace.signal(signal.SIGSTOP)
    run.signal(signal.SIGINT)
    with promise():
        assert ends_within(60, run)
        assert f"process {node['pid']} was killed and has not ended" in run.stderr()
    kill(strace)
    assert attempt(cli, "digest", "run").returncode == 0
