"""Failures that leave the input log without a leader, or a log without its end."""

import signal
from pathlib import Path

import pytest
from bad_disks import inject
from commands import ENDLESS, await_verified, saved_if_any, within
from lab import ON_CLUSTER, Lab
from small_models import pacemaker, ring
from stale_nodes import begin_on_first_three, finished_at_1000
from verdict import BrokenPromise, promise


def test_the_command_says_how_to_go_on_when_one_member_is_gone_and_another_restarts(cli):
    lab = Lab(cli)
    command = begin_on_first_three(lab, ENDLESS)
    lab.kill(1, 2)
    lab.start(2)
    command.wait_for(f"end this command and use `myelin resume {Path('run').resolve()}`")
    assert "n1" in command.stderr().rpartition("To go on without")[2]
    command.signal(signal.SIGINT)
    command.process.wait()
    saved = saved_if_any(cli, "run")
    cli.start("resume", "run")
    cli.wait_for_saved("run", saved + 500)


def test_a_run_starts_though_two_founders_die_before_they_have_a_log(cli):
    lab = Lab(cli).start()
    for index in (1, 2):
        inject(cli, lab.nodes[index], "rename,renameat,renameat2", "error=EIO:signal=KILL")
    command = cli.start("run", cli.write(ring()), "--out", "run", "--ticks", 500, *ON_CLUSTER)
    for index in (1, 2):
        lab.nodes.pop(index).process.wait()
        assert not list(lab.data(index).glob("*/input-log/input.log"))
    lab.start(1, 2)
    command.wait()
    await_verified(cli, "run")


def test_zeros_at_the_end_of_a_module_log_count_as_a_lost_copy(cli):
    digest = cli.digest(cli.run(cli.write(pacemaker()), "run", 1000))
    logs = [max(log.iterdir()) for log in Path("run/nodes").glob("*/*/module-log") if any(log.iterdir())]
    assert len(logs) == 2
    for copies_left, log in zip((1, 0), logs, strict=True):
        content = log.read_bytes()
        log.write_bytes(content[: len(content) // 2].ljust(len(content), b"\0"))
        assert "module m" in cli("verify", "run", status=1).stdout
        if copies_left:
            assert cli.digest("run") == digest
    cli("digest", "run", status=1)
    cli("resume", "run", "--ticks", 1100, status=1)


@pytest.mark.xfail(strict=True, raises=BrokenPromise, reason="the retired member keeps its seat")
def test_a_run_goes_on_after_one_loss_beside_a_node_that_was_down_for_its_resume(cli):
    lab = finished_at_1000(cli, 4, homes=(0, 1))
    lab.shut_down()
    lab.relist(0, 1, 3)
    lab.start()
    await_verified(cli, "run")
    lab.kill(3)
    cli.start("resume", "run", "--ticks", ENDLESS)
    cli.wait_for_saved("run", 3000)
    leader = lab.leader("run")
    lab.kill(leader)
    lab.lose_disk(leader)
    saved = saved_if_any(cli, "run")
    lab.start(leader, 3)
    with promise():
        assert within(30, lambda: saved_if_any(cli, "run") > saved + 500), cli.status("run")
