"""A node whose disk is full, unreadable or hung is no worse than a dead one."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

import myelin
import pytest
from bad_disks import SYNCS, inject, with_fault, with_own_disk
from commands import (
    ENDLESS,
    QUICK,
    attempt,
    await_folder,
    await_verified,
    ends_within,
    in_background,
    saved_if_any,
    under,
    within,
)
from harness import wait_until
from lab import ON_CLUSTER, Lab
from models import cells
from robots import start_run
from small_models import placed, ring, touch
from verdict import promise


def start_with_full_disk(lab, index):
    """A limit on file size stands in for it."""
    lab.launch(index, under(lab.myelin, "sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$0" "$@" 2>/dev/null'))

    def listens_or_has_ended():
        with contextlib.suppress(ConnectionRefusedError), lab.connect(index):
            return True
        return lab.nodes[index].process.poll() is not None

    wait_until(listens_or_has_ended, f"n{index} listens")


def refused_and_then_without(name, cli, *arguments):
    """The result of a command that is given `--without`, once it has asked for that."""
    refusal = attempt(cli, *arguments, seconds=120)
    assert refusal.returncode == 1 and f"--without {name}`" in refusal.stderr, refusal
    return attempt(cli, *arguments, "--without", name, seconds=120)


def hang_disk(lab, index):
    return inject(lab.myelin, lab.nodes[index], SYNCS, "delay_enter=1000s")


def with_two_finished_runs(cli, size):
    lab = Lab(cli, size).start()
    for run in ("first", "second"):
        cli.run(cli.write(ring()), run, 500, *ON_CLUSTER)
        await_verified(cli, run)
    return lab


def test_one_full_disk_blocks_neither_run_nor_resume(cli):
    lab = with_two_finished_runs(cli, 5)
    full = lab.others(*lab.with_role("first", "input_log"))[0]
    lab.kill(full)
    start_with_full_disk(lab, full)

    run = attempt(cli, "run", "model.toml", "--out", "third", "--ticks", 500, "--pace", "off", *ON_CLUSTER)
    resume = attempt(cli, "resume", "first", "--ticks", 1000)
    with promise():
        assert run.returncode == 0, run.stderr
        assert resume.returncode == 0, resume.stderr


@pytest.mark.parametrize("full", range(3))
def test_one_full_disk_does_not_block_the_stop_of_a_halted_run(cli, full):
    lab = Lab(cli).start()
    start_run(cli, ring())
    cli.wait_for_saved("run", 500)
    lab.cut_power()
    lab.start(*lab.others(full))
    start_with_full_disk(lab, full)

    stop = refused_and_then_without(f"n{full}", cli, "stop", "run")
    with promise():
        assert stop.returncode == 0, stop.stderr
    resume = refused_and_then_without(
        f"n{full}", cli, "resume", "run", "--ticks", saved_if_any(cli, "run") + 1500
    )
    with promise():
        assert resume.returncode == 0, resume.stderr


@pytest.mark.usefixtures("ordinary_user")
def test_one_unreadable_input_log_does_not_block_resume(cli):
    cli("run", cli.write(ring()), "--out", "run", "--ticks", 1000, *QUICK)
    (log,) = cli.folder.glob("run/nodes/node2/*/input-log/input.log")
    log.chmod(0)  # which stands in for a bad sector

    resume = attempt(cli, "resume", "run", "--ticks", 2000, seconds=120)
    with promise():
        assert resume.returncode == 0, resume.stderr


def expect_saving_to_go_on(cli):
    time.sleep(3)  # for what was synced to be saved
    goal = saved_if_any(cli, "run") + 500
    with promise():
        assert within(60, lambda: saved_if_any(cli, "run") >= goal)


def is_named(cli, index):
    return f"node n{index}: its disk does not answer" in cli.status("run")["degraded"]


def expect_to_be_named(cli, index):
    """At once, unless the node has also been silent. That replaces it before its disk counts as hung."""
    if not is_named(cli, index):
        assert re.search(f"n{index} failed: (silent|it hears no leader)", cli.export("run", "events"))
        assert within(60, lambda: is_named(cli, index))


@pytest.mark.parametrize("copies", [1, 2])
def test_a_hung_disk_in_an_unpaced_run_is_replaced_and_named_until_it_answers(cli, copies):
    lab = Lab(cli, 4).start()
    start_run(cli, ring(), "--pace", "off", "--copies", copies)
    cli.wait_for_saved("run", 1000)
    hung = lab.holders("run")[0]
    fault = hang_disk(lab, hung)

    expect_saving_to_go_on(cli)
    expect_to_be_named(cli, hung)
    fault.signal(signal.SIGKILL)
    wait_until(lambda: f"n{hung} is back" in cli.export("run", "events"), "the node is back")
    wait_until(lambda: not is_named(cli, hung), "it is named no more")


def test_a_robot_steps_on_when_the_leaders_disk_hangs_and_another_member_then_dies(cli):
    lab = Lab(cli, 5).start()
    start_run(cli, touch(), "--pace", "lockstep")
    run = myelin.connect("run")

    def expect_steps_to_be_saved():
        goal = saved_if_any(cli, "run") + 200
        stepping = in_background(lambda: [run.step(20, {"touch": [1, 2, 3, 4]}) for _ in range(20)])
        with promise():
            assert within(60, lambda: stepping.done() and saved_if_any(cli, "run") >= goal)
            assert not stepping.exception()

    try:
        expect_steps_to_be_saved()
        hung = lab.leader("run")
        hang_disk(lab, hung)
        expect_steps_to_be_saved()
        with promise():
            assert within(60, lambda: hung not in (lab.with_role("run", "input_log") or [hung]))
        wait_until(lambda: len(cli.status("run")["degraded"]) == 1, "only the hung node is missing")
        lab.kill(lab.leader("run"))
        expect_steps_to_be_saved()
    finally:
        run.close(flush=False)


def test_two_hung_disks_in_a_paced_run_are_replaced_and_stay_out(cli):
    lab = Lab(cli, 6).start()
    source = cells("p", 16, "SpikeSourcePoisson")
    start_run(cli, "".join(placed(f"m{index}", (index, (index + 1) % 6), source) for index in range(6)))
    cli.wait_for_saved("run", 1000)
    hung = lab.others(*lab.with_role("run", "input_log"))[::2]
    for index in hung:
        hang_disk(lab, index)

    expect_saving_to_go_on(cli)
    for _ in range(15):  # longer than a verdict of slowness lasts
        with promise():
            assert within(10, lambda: all(is_named(cli, index) for index in hung))
        time.sleep(1)


def test_slow_disks_keep_their_modules(cli):
    Lab(cli, 4).start_under(with_fault(cli, "fdatasync", "delay_enter=700ms"))
    cli.run(cli.write(ring()), "run", 8000, *ON_CLUSTER)
    assert "its disk" not in Path("run/run.log").read_text()


def test_a_start_names_the_members_whose_disks_hang_and_waits_for_them(cli):
    lab = Lab(cli).start()
    faults = [hang_disk(lab, index) for index in (0, 1)]
    run = cli.start("run", cli.write(ring()), "--out", "run", "--ticks", 500, *ON_CLUSTER)
    with promise():
        assert within(60, lambda: "n0 its disk does not answer, n1 its disk does not answer" in run.stderr())
        assert not ends_within(12, run)  # it gives dead members 8 s
    for fault in faults:
        fault.signal(signal.SIGKILL)
    with promise():
        assert run.process.wait(100) == 0, run.stderr()


def test_resume_does_not_wait_for_ever_for_a_hung_disk(cli):
    lab = with_two_finished_runs(cli, 4)
    hang_disk(lab, lab.with_role("first", "input_log")[0])

    resume = attempt(cli, "resume", "first", "--ticks", 1000, seconds=100)
    with promise():
        assert resume.returncode is not None, resume.stderr[-200:]


def test_one_full_disk_does_not_block_a_fork(cli):
    lab = with_two_finished_runs(cli, 4)
    full = lab.with_role("first", "input_log")[0]
    lab.kill(full)
    start_with_full_disk(lab, full)

    fork = attempt(
        cli, "fork", "first", "--at", 300, "--ticks", 600, "--out", "fork", *ON_CLUSTER, seconds=100
    )
    with promise():
        assert fork.returncode == 0, fork.stderr
    assert cli("digest", "fork", "--to", 500).stdout == cli("digest", "first").stdout


def test_fork_and_gather_do_not_wait_for_a_hung_disk(cli):
    lab = with_two_finished_runs(cli, 4)
    hang_disk(lab, lab.with_role("first", "input_log")[0])

    fork = attempt(
        cli, "fork", "first", "--at", 300, "--ticks", 600, "--out", "fork", *ON_CLUSTER, seconds=150
    )
    gather = attempt(cli, "gather", "first", "--out", "gathered")
    with promise():
        assert fork.returncode == 0, fork.stderr
        assert gather.returncode == 0, gather.stderr


@pytest.mark.parametrize("options", [[], ["--no-reserves"]], ids=["third_disk", "two_disks"])
def test_a_hung_disk_is_replaced_in_a_paced_run_that_is_late(cli, options):
    lab = Lab(cli, 4).start()
    start_run(cli, placed("m", (0, 1), cells("p", 3_000_000, "IF_cond_exp")), "--split", "off", *options)

    def is_late():
        status = cli.wait_for_saved("run", 100)
        return status["tick"] > status["saved_ticks"] + 1000

    def is_replaced():
        computers = [node["name"] for node in cli.status("run")["nodes"] if node["computes"]]
        return "n1" not in computers and "n1 failed" in cli.export("run", "events")

    wait_until(is_late, "the run is late")
    hang_disk(lab, 1)
    time.sleep(3)  # for what was synced to be saved
    saved = saved_if_any(cli, "run")
    with promise():
        # A third disk saves meanwhile, so saving does not show that the hang has been noticed.
        assert within(90, lambda: saved_if_any(cli, "run") > saved + 64 and is_replaced())
        expect_to_be_named(cli, 1)
        saved = saved_if_any(cli, "run")
        assert within(90, lambda: saved_if_any(cli, "run") > saved + 64)


@pytest.mark.parametrize("node", range(3))
def test_one_full_disk_blocks_neither_stop_nor_resume_of_a_crashed_local_run(cli, node):
    command = cli.start("run", cli.write(ring()), "--out", "run", "--ticks", ENDLESS, "--threads", 1)
    await_folder(cli, "run")
    cli.wait_for_saved("run", 500)
    pids = [entry["pid"] for entry in cli.status("run")["nodes"]]
    for sent in (signal.SIGSTOP, signal.SIGKILL):
        for pid in (command.pid, *pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, sent)
    command.process.wait()
    saved = saved_if_any(cli, "run")
    full = with_own_disk(cli, f"run/nodes/node{node}", full=True)

    stop = refused_and_then_without(f"node{node}", full, "stop", "run")
    resume = refused_and_then_without(f"node{node}", full, "resume", "run", "--ticks", saved + 1000)
    with promise():
        assert stop.returncode == 0, stop.stderr
        assert resume.returncode == 0, resume.stderr
    cli.run("model.toml", "undisturbed", saved + 1000)
    assert full("digest", "run").stdout == cli("digest", "undisturbed").stdout


def test_delete_leaves_only_the_place_where_a_disk_is_mounted(cli):
    cli("run", cli.write(ring()), "--out", "run", "--ticks", 100, *QUICK)
    delete = attempt(with_own_disk(cli, "run/nodes/node1"), "delete", "run", "--yes")
    with promise():
        assert delete.returncode == 0, delete.stderr
    assert [path.name for path in Path("run").iterdir()] == ["nodes"]
    assert [path.name for path in Path("run/nodes").iterdir()] == ["node1"]


@pytest.mark.parametrize("fault", ["full", "dead"])
def test_a_fork_does_without_a_node_that_a_module_is_pinned_to(cli, fault):
    lab = Lab(cli, 4).start()
    cli.run(cli.write(placed("m", (1, 2), cells("p", 16, "SpikeSourcePoisson"))), "run", 500, *ON_CLUSTER)
    await_verified(cli, "run")
    lab.kill(1)
    if fault == "full":
        start_with_full_disk(lab, 1)

    fork = attempt(cli, "fork", "run", "--at", 500, "--ticks", 600, "--out", "fork", *ON_CLUSTER, seconds=100)
    with promise():
        assert fork.returncode == 0, fork.stderr
    assert cli("digest", "fork", "--to", 500).stdout == cli("digest", "run").stdout


def test_a_local_resume_goes_on_without_a_member_that_never_answers(cli):
    cli("run", cli.write(ring()), "--out", "run", "--ticks", 1000, *QUICK)
    (log,) = Path("run").resolve().glob("nodes/node2/*/module-log")
    unreadable = with_fault(cli, "getdents64", "error=EIO", [log])

    resume = refused_and_then_without("node2", unreadable, "resume", "run", "--ticks", 1100)
    with promise():
        assert resume.returncode == 0, resume.stderr


@pytest.mark.usefixtures("ordinary_user")
@pytest.mark.parametrize("mode", [0, 0o500], ids=["unreadable", "read-only"])
def test_one_unusable_data_folder_blocks_neither_resume_nor_delete(cli, mode):
    cli("run", cli.write(ring()), "--out", "run", "--ticks", 1000, *QUICK)
    data = Path("run/nodes/node1")
    data.chmod(mode)
    resume = refused_and_then_without("node1", cli, "resume", "run", "--ticks", 1100)
    saved = saved_if_any(cli, "run")
    delete = attempt(cli, "delete", "run", "--yes")
    data.chmod(0o700)
    with promise():
        assert (resume.returncode, saved) == (0, 1100), resume.stderr
        assert delete.returncode == 0, delete.stderr
    assert "node1 stays, and may hold a copy" in delete.stderr
    assert list(Path("run").iterdir()) == [data.parent]
    assert list(data.parent.iterdir()) == [data]
