"""Failures that leave the input log without a leader, or a log without its end."""

import signal
from pathlib import Path

from bad_disks import inject
from commands import ENDLESS, await_verified, saved_if_any
from lab import ON_CLUSTER, Lab
from small_models import pacemaker, ring
from stale_nodes import begin_on_first_three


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
