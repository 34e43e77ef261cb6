"""When runs and their processes end, and what a connection says afterwards."""

import contextlib
import signal
import subprocess
import sys
import threading
from pathlib import Path

import myelin
import pytest
from harness import wait_until
from networks import loop_model

PRELUDE = f"""
import multiprocessing, os, signal, sys, time
sys.path.append({str(Path(__file__).parent)!r})
import myelin
from networks import loop_model
"""


def script(text):
    command = [sys.executable, "-c", PRELUDE + text]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def outcome(folder="run"):
    with myelin.connect(folder) as run:
        return run.saved(), run.ended()


@pytest.mark.parametrize("ticks", [0, 45, 90])
@pytest.mark.parametrize("feed", ["step", "send"])
@pytest.mark.parametrize("through_job", [True, False])
def test_leaving_the_block_ends_a_lockstep_run_where_its_input_does(ticks, feed, through_job):
    with myelin.start(loop_model(), "run", 90, pace="lockstep") as job:
        run = job.connect() if through_job else myelin.connect("run")
        if feed == "send":
            for tick in range(ticks):
                run.send("light", tick, [1, 0])
        elif ticks:
            run.step(ticks, {"light": [1, 0]})
    assert job.done()
    assert (run.saved(), run.ended()) == (ticks, True)
    run.close()


def test_leaving_the_block_waits_for_a_lockstep_run_that_needs_nobody(cli):
    model = myelin.Model()
    model.module("alone").population("cells", 3, "IF_curr_exp")
    with myelin.start(model, "alone", 3000, pace="lockstep"):
        pass
    assert outcome("alone") == (3000, True)

    model.sensor(
        "range", model.module("eye").population("in", 32, "IF_curr_exp"), channels=32, deadline=5, delay=20
    )
    model.actuator("wheels", "eye.in", channels=2, tau=10)
    with myelin.start(model, "rover", 500, pace="lockstep", rover=True):
        pass
    assert outcome("rover") == (500, True)


def test_run_waits_for_the_steps_of_another():
    def robot():
        wait_until(Path("run/run.json").exists, "the run has begun")
        with myelin.connect("run") as run:
            for _ in range(10):
                run.step(7)

    thread = threading.Thread(target=robot)
    thread.start()
    myelin.run(loop_model(), "run", 70, pace="lockstep")
    thread.join()
    assert outcome() == (70, True)


@pytest.mark.parametrize(
    "ending",
    [
        "",
        "os._exit(0)",
        "os.kill(os.getpid(), signal.SIGTERM)",
        "os.kill(os.getpid(), signal.SIGKILL)",
        "raise KeyError",
    ],
)
def test_a_run_ends_with_its_script_and_can_go_on(ending):
    script(f"""
job = myelin.start(loop_model(), "run", 100, pace="lockstep")
run = job.connect()
run.step(50)
run.saved()
{ending}
""")
    wait_until(lambda: outcome() == (50, True), "the run has ended")
    wait_until(lambda: not Path("run/.lock").exists(), "its command has ended")
    with myelin.start_resume("run") as job, job.connect() as run:
        run.step(50)
    assert outcome() == (100, True)


def test_a_paced_run_ends_with_its_script_though_a_forked_child_lives_on():
    script("""
job = myelin.start(loop_model(), "run", 10**8)
job.connect().wait_until_running()
if os.fork() == 0:
    os.closerange(1, 3)
    while os.path.exists("run/.lock"):
        time.sleep(0.01)
os._exit(0)
""")
    wait_until(lambda: outcome()[1], "the run has ended")


def test_a_run_outlives_the_thread_that_started_it_and_hears_a_script_that_is_deaf():
    jobs = []

    def start():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        jobs.append(myelin.start(loop_model(), "run", 1000, pace="lockstep"))

    thread = threading.Thread(target=start)
    thread.start()
    thread.join()
    with jobs[0] as job, job.connect() as run:
        for _ in range(50):
            run.step(3)
    assert outcome() == (150, True)


def test_a_forked_child_neither_uses_nor_ends_what_its_parent_has():
    result = script("""
with myelin.start(loop_model(), "run", 60, pace="lockstep") as job, job.connect() as run:
    run.step(30)
    streams = [run.spikes(), run.probes(), run.actuator("muscle")]
    sensor = run.info.sensors[0]
    pending = run.send(sensor.name, 50, [0] * sensor.channels)
    if os.fork() == 0:
        signal.alarm(60)
        uses = [run.saved, lambda: run.step(1), job.wait, job.done, pending.result]
        for use in [*uses, *(each.poll for each in streams)]:
            try:
                use()
            except myelin.RunError:
                continue
            os._exit(3)
        with myelin.connect("run") as own:
            sys.exit(own.saved() - 30)
    print(os.wait()[1])
    run.step(30)
""")
    assert (result.stdout, result.stderr) == ("0\n", "")
    assert outcome() == (60, True)


@pytest.mark.parametrize("pace", [True, False])
@pytest.mark.parametrize("stop", [True, False])
def test_a_connection_knows_the_end_once_the_job_does(pace, stop):
    with myelin.start(loop_model(), "run", 10**8 if stop else 150, pace=pace) as job, job.connect() as run:
        run.wait_until_running()
        job.stop() if stop else job.wait()
        assert run.ended()
        assert run.saved() == run.end() == outcome()[0]


def test_saved_is_never_behind_what_another_connection_has_seen():
    with myelin.start(loop_model(), "run", 100, pace="lockstep") as job:
        robot, onlooker = job.connect(), job.connect()
        for tick in range(5, 100, 5):
            robot.step(5)
            assert robot.saved() == onlooker.saved() == onlooker.tick() == tick


def test_a_connection_follows_a_resume():
    with myelin.connect(myelin.run(loop_model(), "run", 40, pace=False)) as run:
        assert (run.saved(), run.ended()) == (40, True)
        myelin.resume("run", 100)
        assert (run.saved(), run.end(), run.status()["saved_ticks"]) == (100, 100, 100)

    with myelin.start(loop_model(), "steps", 50, pace="lockstep") as job:
        run = job.connect()
        run.step(20)
    assert run.ended()
    with myelin.start_resume("steps"), contextlib.closing(run):
        assert not run.ended()
        run.step(30)
    assert outcome("steps") == (50, True)


def test_status_asks_the_nodes_of_the_latest_start(cli):
    with myelin.start(loop_model(), "run", 100, pace="lockstep") as job, job.connect() as run:
        run.step(10)
    with myelin.connect("run") as early, myelin.start_resume("run") as job, job.connect() as run:
        run.step(10)
        pids = [node["pid"] for node in cli.status("run")["nodes"]]
        for _ in range(10):
            assert [(node["up"], node["pid"]) for node in early.status()["nodes"]] == [
                (True, pid) for pid in pids
            ]
