"""Commands leave alone the files and processes that are not their run's."""

import os
import subprocess
import sys

import pytest
from cluster import Cluster
from harness import wait_until
from models import noisy_ring

HOLDS_A_LOCK = """
import fcntl, sys
file = open(sys.argv[1], "a")
fcntl.lockf(file, fcntl.LOCK_EX)
print(flush=True)
input()
"""


def test_a_start_that_fails_takes_away_only_its_own_files(myelin, tmp_path):
    model = myelin.write(noisy_ring())
    digest = myelin.digest(myelin.run(model, "control", 100))
    cluster = Cluster(myelin)
    command = myelin.start("run", model, "--out", "out", "--ticks", 100, "--cluster", cluster.file)
    wait_until((tmp_path / "out/run.json").exists, "the folder is made")
    (tmp_path / "control").rename(tmp_path / "out/control")
    (tmp_path / "out/logs").mkdir(exist_ok=True)
    mine = [myelin.write("mine", name) for name in ("out/notes.txt", "out/logs/robot.log", "out/key")]
    command.wait(status=1)
    assert all((tmp_path / name).read_text() == "mine" for name in mine)
    assert myelin.digest("out/control") == digest
    assert sorted(os.listdir(tmp_path / "out")) == ["control", "key", "logs", "notes.txt"]


@pytest.mark.parametrize("name", ["robot.db", "node0.log"])
def test_resume_ends_no_stranger_that_has_a_lock_among_the_logs(myelin, tmp_path, name):
    myelin.run(myelin.write(noisy_ring()), "run", 100)
    arguments = [sys.executable, "-c", HOLDS_A_LOCK, tmp_path / "run/logs" / name]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as stranger:
        stranger.stdout.readline()
        myelin("resume", "run", "--ticks", 200)
        stranger.communicate(b"\n")
    assert stranger.returncode == 0


def test_gather_fills_the_folder_that_it_is_given(myelin, tmp_path):
    myelin.run(myelin.write(noisy_ring()), "run", 100)
    (tmp_path / "private").mkdir(0o700)
    before = (tmp_path / "private").stat()
    myelin("gather", "run", "--out", "private")
    after = (tmp_path / "private").stat()
    assert (after.st_ino, after.st_mode) == (before.st_ino, before.st_mode)
    myelin("gather", "run", "--out", "new")
    assert sorted(os.listdir(tmp_path / "private")) == sorted(os.listdir(tmp_path / "new"))
    assert myelin.digest("private") == myelin.digest("run")
