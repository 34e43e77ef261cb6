"""More disks are set back than a run may lose, while its command lives on."""

import os
import shutil
import signal

import myelin
from commands import await_verified, status_if_any
from harness import wait_until
from lab import Lab
from small_models import rover_ring
from test_log_returns import HIDDEN, in_lock_step
from verdict import promise


def pause(command):
    command.signal(signal.SIGSTOP)
    os.waitid(os.P_PID, command.process.pid, os.WSTOPPED)


def step(folder, ticks, value):
    with myelin.connect(folder) as robot:
        robot.step(ticks, {"range": [value] * 32})
        robot.saved()


def test_a_holder_that_returns_late_brings_no_chunk_that_the_command_never_saw(cli):
    lab = Lab(cli, 4)
    command = in_lock_step(lab, rover_ring(2, 64), ((0, 2), (3, 1)), 10000)
    step("run", 3900, 1.0)
    pause(command)
    shutil.copytree("run", "robots")  # or the robot would tell the command what it has seen
    for index in range(3):
        pause(lab.nodes[index])
    for index in range(3):
        shutil.copytree(lab.data(index), f"backup{index}", ignore=HIDDEN)
    lab.signal(signal.SIGCONT, 0, 1, 2)
    step("robots", 400, 3.0)
    wait_until(lambda: list(lab.data(3).glob("*/record/1/*/00000000")), "n3 has the chunk")
    lab.kill()
    for index in range(3):
        lab.lose_disk(index)
        shutil.move(f"backup{index}", lab.data(index))
    lab.start(0, 1, 2)
    command.signal(signal.SIGCONT)
    wait_until(lambda: status_if_any(cli, "run").get("phase") == "running", "it goes on")
    step("run", 5100, 0.3)
    lab.start(3)
    step("run", 1000, 0.3)
    command.wait()
    with promise():
        wait_until(lambda: list(lab.data(3).glob("*/record/1/*/00000000.given-up-*")), "n3 sets it aside")
        await_verified(cli, "run")
        lab.kill(1)
        digest = cli.digest("run")
        lab.start(1)
        cli("replay", "run", "--out", "replay")
        assert cli.digest("replay") == digest
