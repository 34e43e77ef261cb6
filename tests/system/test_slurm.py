"""The example's batch script, with a stand-in for srun."""

import os
import signal
import subprocess

import pytest
from cluster import Cluster
from harness import PATIENCE_S, REPOSITORY, wait_until
from models import noisy_ring
from test_launch import kill, pids, write_script

EXAMPLES = REPOSITORY / "examples" / "cluster"
LIKE_SRUN = """#!/bin/sh
while [ "$1" != myelin ]; do
  [ -e "gone${1#--nodelist}" ] && echo "srun: error: Required node not available" >&2 && exit 1
  shift
done
exec "$@"
"""
RUN, RESULT = "runs/7", "results/7"


@pytest.fixture
def submit(myelin):
    def start(ticks):
        cluster = (EXAMPLES / "slurm.toml").read_text().replace("/scratch/myelin", "scratch")
        for index, (host, port) in enumerate(Cluster(myelin).addresses, start=1):
            cluster = cluster.replace(f"rack{index}.lab.example:7400", f"{host}:{port}")
        myelin.write(cluster.replace("threads = 7", "threads = 1"), "slurm.toml")
        myelin.write(noisy_ring(), "brain.toml")
        write_script(myelin, LIKE_SRUN, "srun")
        script = myelin.write((EXAMPLES / "slurm.sbatch").read_text().replace("60000", str(ticks)), "job")
        path = f"{myelin.folder}:{myelin.program.parent}:{os.environ['PATH']}"
        environment = myelin.environment | {"PATH": path, "SLURM_JOB_ID": "7"}
        job = subprocess.Popen(["sh", script], cwd=myelin.folder, env=environment)
        wait_until((myelin.folder / RUN / "run.json").exists, "the run is made")
        return job, myelin.wait_for_saved(RUN, 100)["saved_ticks"]

    return start


def lose_machine(myelin, name):
    myelin.write("", f"gone={name}")
    kill(myelin, pids(myelin, "slurm.toml")[name])


def gathered_ticks(myelin):
    assert pids(myelin, "slurm.toml") == {}
    myelin("verify", RESULT)
    return myelin.status(RESULT)["saved_ticks"]


def test_the_script_asks_slurm_for_what_it_relies_on():
    lines = (EXAMPLES / "slurm.sbatch").read_text().partition("\nset -u")[0].splitlines()
    assert {f"#SBATCH --{each}" for each in ("no-kill", "no-requeue", "signal=B:USR1@300")} <= set(lines)


def test_a_job_succeeds_without_one_of_its_machines(myelin, submit):
    job, _ = submit(4000)
    lose_machine(myelin, "rack2")
    assert job.wait(PATIENCE_S) == 0
    assert gathered_ticks(myelin) == 4000


def test_the_record_is_kept_at_the_time_limit(myelin, submit):
    job, saved = submit(10_000_000)
    job.send_signal(signal.SIGUSR1)
    assert job.wait(PATIENCE_S) != 0
    assert gathered_ticks(myelin) >= saved


def test_the_record_is_kept_when_the_command_and_all_nodes_crash(myelin, submit):
    job, saved = submit(10_000_000)
    with open(f"/proc/{job.pid}/task/{job.pid}/children") as children:
        command = int(children.read())
    os.kill(command, signal.SIGSTOP)
    kill(myelin, *pids(myelin, "slurm.toml").values(), command)
    assert job.wait(PATIENCE_S) != 0
    assert gathered_ticks(myelin) >= saved
