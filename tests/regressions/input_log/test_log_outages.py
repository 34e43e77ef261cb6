"""Failures that leave the input log without a leader, or a log without its end."""

import contextlib
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from bad_disks import inject
from commands import ENDLESS, attempt, await_verified, kill, saved_if_any, status_if_any, within
from harness import PATIENCE_S
from lab import ON_CLUSTER, Lab, without
from small_models import pacemaker, ring
from stale_nodes import begin_on_first_three, finished_at_1000
from test_lost_histories import pause
from verdict import promise


def test_the_command_says_how_to_go_on_when_one_member_is_gone_and_another_restarts(cli):
    lab = Lab(cli)
    command = begin_on_first_three(lab, ENDLESS)
    lab.kill(1, 2)
    lab.start(2)
    command.wait_for(f"`myelin resume {Path('run').resolve()} --without n1`")
    command.signal(signal.SIGINT)
    command.process.wait()
    saved = saved_if_any(cli, "run")
    cli.start("resume", "run", *without(1))
    cli.wait_for_saved("run", saved + 500)


def test_the_command_waits_for_a_member_that_dies_while_the_run_is_halted(cli):
    lab = Lab(cli)
    command = begin_on_first_three(lab, ENDLESS)
    pause(command)
    lab.kill()
    lab.start()
    assert within(PATIENCE_S, lambda: lab.has_three_voters("run"))
    lab.kill(1)
    command.signal(signal.SIGCONT)
    command.wait_for("nothing is saved until the input log hears from")
    with promise():
        assert not within(5, lambda: "going on without" in command.stderr())
        lab.start(1)
        cli.wait_for_saved("run", saved_if_any(cli, "run") + 500)


def test_a_command_resumes_by_itself_beside_a_disk_from_before_the_last_founding(cli):
    lab = Lab(cli)
    begin_on_first_three(lab, ENDLESS)
    lab.cut_power()
    shutil.copytree(lab.data(0), "backup")
    lab.start(0, 1)
    cli.start("resume", "run", *without(2))
    cli.wait_for_saved("run", saved_if_any(cli, "run") + 200)
    lab.start(2)
    assert within(PATIENCE_S, lambda: lab.has_three_voters("run"))
    await_verified(cli, "run")
    saved = saved_if_any(cli, "run")
    lab.kill()
    lab.lose_disk(0)
    shutil.move("backup", lab.data(0))
    lab.start()
    with promise():
        assert within(40, lambda: saved_if_any(cli, "run") > saved + 2000), cli.status("run")


def test_the_operators_word_holds_for_a_member_that_the_leader_still_counted_at_the_reopening(cli):
    lab = Lab(cli)
    kill(begin_on_first_three(lab, ENDLESS))
    assert within(PATIENCE_S, lambda: lab.has_three_voters("run"))
    hung = lab.others(lab.leader("run"))[0]
    # It passes for a voter for a few seconds yet.
    inject(cli, lab.nodes[hung], "write", "delay_enter=600s", [lab.input_log(hung)])
    cli.start("resume", "run", "--ticks", ENDLESS + 1, *without(hung))
    assert within(PATIENCE_S, lambda: status_if_any(cli, "run").get("end") == ENDLESS + 1)
    with promise():
        assert within(PATIENCE_S, lambda: status_if_any(cli, "run").get("phase") == "running")


def test_the_operators_word_holds_for_a_resume_that_finds_the_run_still_live(cli):
    lab = Lab(cli)
    kill(begin_on_first_three(lab, ENDLESS))
    assert within(PATIENCE_S, lambda: lab.has_three_voters("run"))
    lab.kill(2)
    cli.wait_for_saved("run", saved_if_any(cli, "run") + 1000)
    cli.start("resume", "run", "--ticks", ENDLESS + 1, *without(2))
    with promise():
        assert within(40, lambda: status_if_any(cli, "run").get("end") == ENDLESS + 1)
    cli.wait_for_saved("run", saved_if_any(cli, "run") + 200)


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
    assert "recomputed module m" in cli("resume", "run", "--ticks", 1100).stderr
    assert cli.digest("run") == cli.digest(cli.run(cli.write(pacemaker()), "whole", 1100))


def lose_a_disk_beside_a_retired_member(cli):
    """Gives the saved mark."""
    lab = Lab(cli, 4)
    # So the run does not know n3. Otherwise it gets the seat in 3 s, and `resume` rightly waits for it.
    lab.relist(0, 1, 2)
    begin_on_first_three(lab, 1000, homes=(0, 1)).wait()
    await_verified(cli, "run")
    time.sleep(1)  # for the nodes to store the end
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
    return saved


def test_a_run_goes_on_after_one_loss_beside_a_node_that_was_down_for_its_resume(cli):
    saved = lose_a_disk_beside_a_retired_member(cli)
    with promise():
        assert within(30, lambda: saved_if_any(cli, "run") > saved + 500), cli.status("run")


@contextlib.contextmanager
def mode_of(folder, mode):
    Path(folder).chmod(mode)
    yield
    Path(folder).chmod(0o700)


@pytest.mark.usefixtures("ordinary_user")
def test_a_local_run_resumes_beside_a_read_only_disk_after_another_has_missed_a_stop(cli):
    cli.start("run", cli.write(ring()), "--out", "run", "--ticks", ENDLESS, "--nodes", 3)
    cli.wait_for_saved("run", 500)
    cli.end_all()
    with mode_of("run/nodes/node2", 0):
        cli("stop", "run", "--without", "node2")
    end = saved_if_any(cli, "run") + 500
    with mode_of("run/nodes/node1", 0o500):
        resume = attempt(cli, "resume", "run", "--ticks", end, "--without", "node1", seconds=120)
    with promise():
        assert resume.returncode == 0, resume.stderr


def test_a_run_is_read_without_one_member_after_the_modes_of_its_files_have_changed(cli):
    lab = finished_at_1000(cli, 3, homes=(0, 1))
    lab.shut_down()
    time.sleep(2)  # a change within a second of the last write passes for that write
    subprocess.run(["chmod", "-R", "g+r", lab.data(0), lab.data(1)], check=True)
    lab.start(0, 1)
    read = attempt(cli, "digest", "run")
    with promise():
        assert read.returncode == 0, read.stderr


def test_a_run_starts_though_one_founder_is_down_and_another_dies_before_it_has_a_log(cli):
    lab = Lab(cli)
    lab.start(0, 1)
    inject(cli, lab.nodes[1], "rename,renameat,renameat2", "error=EIO:signal=KILL")
    command = cli.start("run", cli.write(ring()), "--out", "run", "--ticks", 500, *ON_CLUSTER)
    lab.nodes.pop(1).process.wait()
    lab.start(1)
    status = command.process.wait(2 * PATIENCE_S)
    with promise():
        assert status == 0
