"""`stop` ends the run that it is given, and no other."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import myelin
import pytest
from commands import ENDLESS, attempt, await_folder, kill, saved_if_any, under
from harness import wait_until
from lab import ON_CLUSTER, Lab
from small_models import pacemaker, touch
from verdict import promise


@pytest.mark.parametrize("folder", ["run", "copy"])
def test_stop_ends_a_resume_that_is_still_starting(cli, folder):
    lab = Lab(cli, 4)
    launcher = cli.folder / cli.write(f'#!/bin/sh\nexec {cli.program} "$@"\n', "launcher")
    launcher.chmod(0o755)
    lab.start().launch_with(launcher)
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", 100, *ON_CLUSTER)
    shutil.copytree("run", "copy")
    # The resume is held up as it starts a node, before it has given the others any order.
    lab.kill(3)
    launcher.write_text("#!/bin/sh\n[ -e held ] || kill -STOP $PPID\ntouch held\n")
    resume = cli.start("resume", "run", "--ticks", ENDLESS)
    wait_until(Path("held").exists, "it is starting the node")
    lab.start(3)

    assert "stopped at saved tick 100" in cli("stop", folder).stderr
    resume.signal(signal.SIGCONT)
    wait_until(lambda: resume.process.poll() is not None or saved_if_any(cli, "run") > 100, "it has decided")
    with promise():
        assert resume.process.poll() == 1
        assert "stopped with 100 ticks saved" in resume.stderr()
    cli("resume", "run", "--ticks", 200)


def test_stop_ends_a_resume_that_has_yet_to_claim_the_folder(cli):
    cli("run", cli.write(pacemaker()), "--out", "run", "--ticks", 100, "--threads", 1)
    # It is held up as it first reads the setup.
    hold = ["-P", Path("run/setup").absolute(), "-e", "inject=openat:signal=STOP:when=1", "-o", "trace"]
    resume = under(cli, "strace", *hold).start("resume", "run", "--ticks", ENDLESS)
    wait_until(lambda: Path("trace").exists() and "stopped by" in Path("trace").read_text(), "it is held up")

    assert "stopped at saved tick 100" in cli("stop", "run").stderr
    os.killpg(resume.pid, signal.SIGCONT)
    wait_until(lambda: resume.process.poll() is not None or saved_if_any(cli, "run") > 100, "it has decided")
    with promise():
        assert "stopped with 100 ticks saved" in resume.stderr()


@pytest.mark.parametrize("command", ["running", "killed"])
def test_a_robot_that_is_given_a_hard_linked_copy_does_not_drive_the_original(cli, command):
    lockstep = ["--pace", "lockstep", "--threads", 1]
    original = cli.start("run", cli.write(touch()), "--out", "run", "--ticks", ENDLESS, *lockstep)
    await_folder(cli, "run")
    with myelin.connect("run") as run:
        run.step(10)
    if command == "killed":
        kill(original)
    subprocess.run(["cp", "-al", "run", "copy"], check=False)

    with promise(pytest.fail.Exception), pytest.raises(myelin.InputError, match="hard-linked copy"):
        myelin.connect("copy").step(10)
    with myelin.connect("run") as run:
        run.step(10)
        assert run.saved() == 20


@pytest.mark.parametrize("command", ["running", "killed"])
def test_stop_on_a_hard_linked_copy_leaves_the_original_running(cli, command):
    original = cli.start("run", cli.write(pacemaker()), "--out", "run", "--ticks", ENDLESS, "--threads", 1)
    cli.wait_for_saved("run", 100)
    if command == "killed":
        kill(original)
    subprocess.run(["cp", "-al", "run", "copy"], check=False)  # some files vanish meanwhile

    stop = attempt(cli, "stop", "copy")
    with promise():
        assert "hard-linked copy" in stop.stderr
    cli.wait_for_saved("run", saved_if_any(cli, "run") + 100)
    cli("stop", "run")
