"""A client across a crash, a stop and a resume."""

import contextlib
import os
import random
import signal
import subprocess
import threading
import time
import warnings

import myelin
import numpy as np
import pytest
from commands import ENDLESS, await_folder
from harness import PATIENCE_S, wait_until
from lab import Lab
from robots import LOCKSTEP, REFUSALS, outcome, seeing_model, spike_count, start_run
from small_models import touch
from verdict import promise

INTERVENTIONS = {"deadline": 5, "delay": 20}
ON_LAB = {"pace": "lockstep", "cluster": "cluster.toml"}


def start_to_be_crashed(cli, model, out, ticks):
    cli.start(
        "run", model.save("model.toml"), "--out", out, "--ticks", ticks, "--pace", "lockstep", "--threads", 1
    )
    await_folder(cli, out)


def stop_in_mid_step(job, step, after):
    stopper = threading.Timer(after, job.stop)
    stopper.start()
    with contextlib.suppress(*REFUSALS):
        while True:
            step()
    stopper.join()


@pytest.mark.parametrize("confirm", [True, False])
def test_a_step_whose_samples_were_lost_in_a_crash_raises(cli, confirm):
    for trial in range(10):  # two threads race for the step's result
        out = f"run{trial}"
        start_to_be_crashed(cli, seeing_model(), out, 1000)
        run = myelin.connect(out)
        run.step(100, {"camera": [100, 50]})
        supplied = run.saved()
        time.sleep(0.5)  # for the brain to compute a sensor's delay ahead
        cli.end_all()
        time.sleep(0.5)
        try:
            run.step(20, {"camera": [7, 7]}, confirm=confirm)
            supplied += 20 * confirm
            run.saved()
            run.close()
            supplied = 120
        except REFUSALS:
            run.close(flush=False)

        with myelin.start_resume(out) as job, job.connect() as run:
            run.wait_until_running()
            logged = sum(each.status == "accepted" for each in run.inputs())
        with promise():
            assert logged >= supplied


def test_a_kept_connection_sends_to_the_resumed_run():
    with myelin.start(seeing_model(interventions=INTERVENTIONS), "run", 1000, **LOCKSTEP) as job:
        run = job.connect()
        run.step(1000, {"camera": [100, 50]})
    time.sleep(1)

    with warnings.catch_warnings(record=True) as warned, myelin.start_resume("run", 2000), run:
        warnings.simplefilter("always")
        try:
            run.silence("motor", 1200, until=1800)
            run.send("camera", 1000, [1, 1])
            wheels = run.actuator("wheels", start=1000)
        except myelin.RunError:
            return
        run.step(1)
        run.step(999, {"camera": [100, 50]})
        fired = spike_count(run, modules="motor", start=1220, stop=1820)
        is_logged = any(each.tick == 1000 for each in run.inputs())
        values = sum(1 for _ in wheels)
    with promise():
        assert values == 1000
        assert (is_logged and not fired) or warned


def test_a_kept_connection_knows_that_a_clusters_run_was_resumed(cli):
    Lab(cli).start()
    with myelin.start(seeing_model(), "run", 100, **ON_LAB) as job:
        run = job.connect()
        run.step(100)
    draw = random.Random(1)
    for turn in range(2, 150):
        time.sleep(draw.random() / 5)
        with myelin.start_resume("run", 100 * turn), promise(myelin.InputError):
            if turn % 2:
                assert run.wait_until_running(PATIENCE_S)
            run.step(100)
    run.close(flush=False)


def test_a_step_after_a_resume_raises_no_old_loss(cli):
    Lab(cli).start()
    job = myelin.start(seeing_model(), "run", ENDLESS, **ON_LAB)
    run = job.connect()
    run.step(20)
    draw = random.Random(1)
    for frame in range(1000, 1030):
        stop_in_mid_step(job, lambda: run.step(20, {"camera": [1, 1]}), draw.uniform(0.05, 0.1))
        run.ended()
        job = myelin.start_resume("run")
        run.ended()
        try:
            run.step(20, {"camera": [frame, 1]})
        except myelin.RunError as error:
            logged = sum(each.status == "accepted" and each.values[0] == frame for each in run.inputs())
            with promise():
                assert logged < 20, error
    run.close(flush=False)
    job.stop()


def test_start_resume_returns_once_a_crashed_run_goes_on(cli):
    for out in ("run0", "run1", "run2"):
        start_to_be_crashed(cli, seeing_model(interventions=INTERVENTIONS), out, 200)
        with myelin.connect(out) as run:
            run.step(100)
        cli.end_all()

        with myelin.start_resume(out, 1000) as job, job.connect() as run:
            receipt, end = run.silence("motor", 500), run.end()
            told = outcome(receipt)
        with promise():
            assert (end, told) == (1000, "accepted")


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_robot_with_two_sensors_steps_on_after_a_stop_in_mid_step():
    model = myelin.Model(seed=1)
    eye = model.module("eye").population("on", 16384, "SpikeSourcePoisson")
    cells = model.module("motor").population("cells", 64, "IF_curr_exp")
    model.project(eye, cells, myelin.fixed_outdegree(1), weight=0.1, delay=2)
    model.sensor("camera", eye, kind="rate", channels=16384, deadline=5, delay=20)
    model.sensor("touch", cells, channels=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=50)
    samples = {"camera": np.ones((50, 16384), np.float32), "touch": [1, 2]}

    draw = random.Random(1)
    for trial in range(25):
        with myelin.start(model, f"run{trial}", 10**6, **LOCKSTEP) as job, job.connect() as run:
            run.step(50, samples)
            stop_in_mid_step(job, lambda: run.step(50, samples), draw.uniform(0.03, 0.15))
        refusals = []
        with myelin.start_resume(f"run{trial}") as job, job.connect() as run:
            for _ in range(5):
                try:
                    run.step(50, samples)
                except myelin.InputError as error:
                    refusals.append(error)
        with promise():
            assert len(refusals) < 5, refusals[-1]


def test_a_stream_skips_no_ticks_after_an_outage(cli):
    lab = Lab(cli).start()
    start_run(cli, touch(deadline=100, delay=200))
    cli.wait_for_saved("run", 1)
    run = myelin.connect("run")
    streams = [run.spikes(), run.actuators()]
    reached = [next(stream).stop for stream in streams]

    def read_on(index):
        try:
            batch = streams[index].poll(0.2)
        except myelin.RunError:
            time.sleep(0.7)
            return
        if batch is not None:
            with promise():
                assert batch.start == reached[index]
            reached[index] = batch.stop

    def read_both_for(seconds):
        for index in range(2):
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                read_on(index)

    saved = cli.wait_for_saved("run", max(reached) + 2000)["saved_ticks"]  # the reader is busy meanwhile
    lab.signal(signal.SIGSTOP)
    time.sleep(66)  # a client gives up after a minute
    read_both_for(1.2)
    lab.signal(signal.SIGCONT)
    cli.wait_for_saved("run", saved + 4000)
    read_both_for(3)
    run.close(flush=False)


def test_a_step_that_is_retried_after_an_outage_is_supplied_once(cli):
    lab = Lab(cli).start()
    start_run(cli, touch(), "--pace", "lockstep", ticks=4000)
    run = myelin.connect("run")
    for frame in range(3):
        run.step(20, {"touch": [frame] * 4})
    run.saved()

    lab.signal(signal.SIGSTOP)
    threading.Timer(68, lab.signal, [signal.SIGCONT]).start()  # a client gives up after a minute
    for _ in range(20):
        try:
            run.step(20, {"touch": [3] * 4})
        except myelin.RunError:
            time.sleep(2)
            continue
        except myelin.InputError:
            pass  # it may say that the failed step has been supplied
        break
    run.step(20, {"touch": [4] * 4})

    frames = [int(each.values[0]) for each in run.inputs()][::20]
    run.close()
    with promise():
        assert frames == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("on_cluster", [True, False])
def test_a_step_that_a_cpp_program_repeats_after_a_resume_is_supplied_once(cli, on_cluster):
    if on_cluster:
        Lab(cli).start()
    model = myelin.Model()
    cells = model.module("motor").population("cells", 2, "IF_curr_exp")
    for name in ("camera", "touch"):
        model.sensor(name, cells, channels=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=50)
    job = myelin.start(model, "run", ENDLESS, **(ON_LAB if on_cluster else LOCKSTEP))
    command = [cli.program.with_name("recording_client"), "run", "--sensor", "camera", "--steps", "touch"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as robot:

        def step():
            print("200 1 1", file=robot.stdin, flush=True)

        step()  # which waits for the other sensor
        with job.connect() as other:
            other.step(20, elsewhere="camera")
            wait_until(lambda: sum(1 for _ in other.inputs()) == 200, "the log has the step")
        job.stop()
        assert robot.stdout.readline() == "RunError\n"
        with myelin.start_resume("run") as job, job.connect() as other:
            for receipt in [other.send("touch", tick, [0, 0]) for tick in range(20, 500)]:
                receipt.result()
            step()
            while (answer := robot.stdout.readline()) == "RunError\n":
                step()
    with promise():
        assert answer == "200\n"


def test_a_cpp_step_that_ended_unseen_is_not_supplied_again_after_a_local_resume(cli):
    model = myelin.Model()
    cells = model.module("motor").population("cells", 2, "IF_curr_exp")
    model.sensor("camera", cells, channels=2, deadline=5, delay=20)
    model.sensor("touch", cells, channels=2, deadline=5, delay=20)
    model.actuator("wheels", cells, channels=2, tau=50)
    job = myelin.start(model, "run", ENDLESS, **LOCKSTEP)
    with job.connect() as other:
        for receipt in [other.send("touch", tick, [0, 0]) for tick in range(700)]:
            receipt.result()
    command = [cli.program.with_name("recording_client"), "run", "--sensor", "camera", "--steps", "touch"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as robot:

        def step():
            print("200 1 1", file=robot.stdin, flush=True)
            return robot.stdout.readline()

        assert step() == "200\n"
        paused = [node["pid"] for node in cli.status("run")["nodes"]]
        try:
            for pid in paused:
                os.kill(pid, signal.SIGSTOP)
            assert step() == "RunError\n"  # a client gives up after a minute
        finally:
            for pid in paused:
                os.kill(pid, signal.SIGCONT)
        cli.wait_for_saved("run", 400)
        job.stop()
        with myelin.start_resume("run") as job, job.connect() as other:
            for receipt in [other.send("touch", tick, [0, 0]) for tick in range(700, 800)]:
                receipt.result()
            answers = [step(), step()]
    with promise():
        assert answers == ["400\n", "600\n"]
