"""A node whose disk is full, unreadable or hung is no worse than a dead one."""

import contextlib
import time

import pytest
from bad_disks import SYNCS, inject
from commands import QUICK, attempt, await_verified, saved_if_any, under, within
from harness import wait_until
from lab import ON_CLUSTER, Lab
from robots import start_run
from small_models import ring
from verdict import BrokenPromise, promise


def start_with_full_disk(lab, index):
    """A limit on file size stands in for it."""
    lab.launch(index, under(lab.myelin, "sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$0" "$@" 2>/dev/null'))

    def listens_or_has_ended():
        with contextlib.suppress(ConnectionRefusedError), lab.connect(index):
            return True
        return lab.nodes[index].process.poll() is not None

    wait_until(listens_or_has_ended, f"n{index} listens")


def hang_disk(lab, index):
    inject(lab.myelin, lab.nodes[index], SYNCS, "delay_enter=1000s")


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


def test_one_full_disk_does_not_block_the_stop_of_a_halted_run(cli):
    lab = Lab(cli).start()
    start_run(cli, ring())
    cli.wait_for_saved("run", 500)
    lab.cut_power()
    lab.start(0, 1)
    start_with_full_disk(lab, 2)

    stop = attempt(cli, "stop", "run")
    with promise():
        assert stop.returncode == 0, stop.stderr
    resume = attempt(cli, "resume", "run", "--ticks", saved_if_any(cli, "run") + 1500)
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


@pytest.mark.xfail(
    strict=True, raises=BrokenPromise, reason="only a paced run notices a holder that does not sync"
)
def test_a_hung_disk_in_an_unpaced_run_is_replaced_or_named(cli):
    lab = Lab(cli, 4).start()
    start_run(cli, ring(), "--pace", "off")
    cli.wait_for_saved("run", 1000)
    hung = lab.holders("run")[0]
    hang_disk(lab, hung)
    time.sleep(3)  # for what was synced to be saved
    goal = saved_if_any(cli, "run") + 500

    has_gone_on = within(40, lambda: saved_if_any(cli, "run") >= goal)
    status = cli.status("run")
    with promise():
        assert has_gone_on or f"n{hung}" in str([status["waiting"], status["degraded"]])


def test_resume_does_not_wait_for_ever_for_a_hung_disk(cli):
    lab = with_two_finished_runs(cli, 4)
    hang_disk(lab, lab.with_role("first", "input_log")[0])

    resume = attempt(cli, "resume", "first", "--ticks", 1000, seconds=100)
    with promise():
        assert resume.returncode is not None, resume.stderr[-200:]
