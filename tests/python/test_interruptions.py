"""What a robot is told when its run crashes, stops or resumes."""

import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import myelin
import numpy as np
import pytest
from cluster import Cluster
from harness import PATIENCE_S, wait_until
from networks import loop_model


def killable_run(cli, *options):
    """In lock-step, under a command that `cli.end_all()` kills along with its nodes."""
    loop_model().save("model.toml")
    cli.start("run", "model.toml", "--out", "run", "--ticks", 1000, "--pace", "lockstep", *options)
    wait_until(Path("run/run.json").exists, "the run has begun")
    return myelin.connect("run")


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("how", ["confirmed", "unconfirmed", "sent"])
def test_no_step_is_confirmed_that_the_log_lacks(cli, how):
    run = killable_run(cli)
    run.step(100, {"light": [1, 0]})
    # The brain is the sensor's delay ahead, so the next step's actuator values are known.
    next(run.actuator("muscle", start=108))
    cli.end_all()
    with pytest.raises(myelin.RunError):
        if how == "sent":
            receipts = [run.send("light", tick, [0, 1]) for tick in range(100, 105)]
            wait_until(receipts[-1].done, "no answer can come")
            run.step(5)
        else:
            run.step(5, {"light": [0, 1]}, confirm=how == "confirmed")
            assert how == "unconfirmed"
            run.saved()
    run.close()


def two_senses():
    model = loop_model()
    model.sensor("touch", "motor.silent", channels=1, deadline=5, delay=10)
    return model


def logged(run, sensor="light"):
    return {each.tick: each.values[0] for each in run.inputs() if each.sensor == sensor}


@pytest.fixture(params=["local", "cluster"])
def machines(request, cli):
    return {"cluster": Cluster(cli).start().file} if request.param == "cluster" else {}


def test_a_loss_is_still_raised_when_the_connection_has_followed_a_resume(cli):
    run = killable_run(cli)
    run.step(100, {"light": [1, 0]})
    next(run.actuator("muscle", start=108))
    for pid in cli.processes():
        os.kill(pid, signal.SIGSTOP)
    run.step(5, {"light": [2, 0]}, confirm=False)
    cli.end_all()
    wait_until(run.ended, "the connection knows")
    with myelin.start_resume("run"), run:
        with pytest.raises(myelin.RunError, match="may have lost its sample for tick 100"):
            run.step(5, {"light": [3, 0]})
        run.step(5, {"light": [3, 0]})
        assert logged(run) == dict.fromkeys(range(100), 1) | dict.fromkeys(range(100, 105), 3)


def test_an_earlier_loss_does_not_make_a_retried_step_count_twice():
    with myelin.start(loop_model(), "run", 1000, pace="lockstep") as job:
        one, two = job.connect(), job.connect()
        one.step(10, {"light": [1, 0]})
        next(one.actuator("muscle", start=18))
        assert two.send("light", 10, [2, 0]).result(60) == "accepted"
        # The first is refused at once if `one` happens to have heard of the other's sample.
        with pytest.raises((myelin.RunError, myelin.InputError), match="tick 10 of sensor light"):
            one.step(1, {"light": [3, 0]}, confirm=False)
            one.step(20, {"light": [4, 0]}, confirm=False)
        one.step(20, {"light": [4, 0]}, confirm=False)
        assert logged(one) == dict.fromkeys(range(10), 1) | {10: 2} | dict.fromkeys(range(11, 31), 4)


@pytest.mark.parametrize("again", [True, False])
def test_a_step_that_a_stop_cut_short_is_finished_by_the_same_call(machines, again):
    frames = [[tick, 0] for tick in range(60)]
    job = myelin.start(two_senses(), "run", 1000, pace="lockstep", **machines)
    with job.connect() as run, job.connect() as other, ThreadPoolExecutor() as pool:
        stepping = pool.submit(run.step, 60, {"light": frames}, elsewhere="touch")
        other.step(20, {"touch": [1]}, elsewhere="light")
        wait_until(lambda: len(logged(other)) == 60, "the log has the step")
        job.stop()
        with pytest.raises(myelin.RunError, match="ended at tick 20"):
            stepping.result(60)
        with myelin.start_resume("run"):
            assert (run.tick(), other.tick()) == (60, 20)
            other.step(40, {"touch": [1]})
            if again:
                values = run.step(60, {"light": frames}, elsewhere="touch")["muscle"]
                np.testing.assert_array_equal(values, next(run.actuator("muscle", start=59))[1])
            run.step(5, {"light": [60, 0]})
            assert logged(run) == {tick: min(tick, 60) for tick in range(65)}


def stop_in_step(job, step, once):
    with ThreadPoolExecutor() as pool:
        stepping = pool.submit(step)
        wait_until(once, "the step has got that far")
        job.stop()
        with pytest.raises(myelin.RunError, match="before the step did"):
            stepping.result()


def resumed(job, run):
    job.stop()
    wait_until(run.ended, "the connection knows")
    return myelin.start_resume("run")


def muscle_at(run, tick):
    return next(run.actuator("muscle", start=tick))[1]


def test_a_step_is_finished_though_the_log_has_forgotten_its_beginning(machines):
    def step():
        return run.step(80_000, {"light": [1, 0]}, elsewhere="touch")

    job = myelin.start(two_senses(), "run", 10**6, pace="lockstep", **machines)
    with job.connect() as run, job.connect() as other, ThreadPoolExecutor() as pool:
        stop_in_step(job, step, once=lambda: other.step(70_000, elsewhere="light"))
        with myelin.start_resume("run"):
            stepping = pool.submit(other.step, 10_000, elsewhere="light")
            step()
            assert run.tick() == 80_000
            stepping.result()
            assert logged(run) == dict.fromkeys(range(80_000), 1)


def test_a_step_is_finished_though_the_other_robot_is_behind_its_beginning(machines):
    def step():
        return run.step(20, {"light": [2, 0]}, elsewhere="touch")

    job = myelin.start(two_senses(), "run", 1000, pace="lockstep", **machines)
    with job.connect() as run, job.connect() as other, ThreadPoolExecutor() as pool:
        run.step(5, {"light": [1, 0]}, elsewhere="touch")
        stop_in_step(job, step, once=lambda: len(logged(other)) == 25)
        with myelin.start_resume("run"):
            stepping = pool.submit(step)
            wait_until(lambda: stepping.done() or run.stepped == 25, "it has begun again")
            other.step(25, elsewhere="light")
            np.testing.assert_array_equal(stepping.result()["muscle"], muscle_at(run, 24))
            assert logged(run) == dict.fromkeys(range(5), 1) | dict.fromkeys(range(5, 25), 2)


def test_a_last_step_is_finished_though_the_run_is_over_by_then():
    def step():
        return run.step(60, {"light": [1, 0]}, elsewhere="touch")

    job = myelin.start(two_senses(), "run", 60, pace="lockstep")
    with job.connect() as run, job.connect() as other:
        stop_in_step(job, step, once=lambda: 59 in logged(other))
        with myelin.start_resume("run"):
            other.step(60)
        np.testing.assert_array_equal(step()["muscle"], muscle_at(run, 59))


@pytest.mark.parametrize("has_them", [True, False])
def test_a_step_without_answers_is_finished_if_the_stored_log_has_its_samples(cli, has_them):
    frames = [[tick, 0] if tick % 7 else None for tick in range(1000)]
    with killable_run(cli) as run:
        run.wait_until_running()
        cli.end_all()
        with pytest.raises(myelin.RunError, match="before the step did"):
            run.step(1000, {"light": frames})
        with myelin.start_resume("run") as job, job.connect() as other:
            other.step(1000, {"light": frames if has_them else [*frames[:-1], [0, 0]]})
        if has_them:
            np.testing.assert_array_equal(run.step(1000, {"light": frames})["muscle"], muscle_at(run, 999))
        else:
            with pytest.raises(myelin.RunError, match="may lack"):
                run.step(1000, {"light": frames})


@pytest.mark.parametrize("before", [0, 60])
def test_steps_through_sent_samples_follow_each_other_across_resumes(machines, before):
    job = myelin.start(loop_model(), "run", 1000, pace="lockstep", **machines)
    with job.connect() as run:
        receipts = [run.send("light", tick, [tick % 50, 0]) for tick in range(500)]
        assert {each.result(60) for each in receipts} == {"accepted"}
        if before:
            run.step(before)
        for tick in (before, before + 20):
            job = resumed(job, run)
            assert run.tick() == tick
            with pytest.raises(myelin.InputError, match="already been supplied"):
                run.step(20, {"light": [1, 1]})
            np.testing.assert_array_equal(run.step(20)["muscle"], muscle_at(run, tick + 19))
            assert run.tick() == tick + 20
        job.stop()


@pytest.mark.parametrize("samples", [None, {"light": [2, 0]}])
def test_a_robot_that_is_ahead_of_another_stays_there_across_a_resume(machines, samples):
    job = myelin.start(two_senses(), "run", 1000, pace="lockstep", **machines)
    with job.connect() as run:
        run.step(4, {"light": [1, 0]}, elsewhere="touch")
        job = resumed(job, run)
        assert run.tick() == 4
        run.step(4, samples, elsewhere="touch")
        assert run.tick() == 8
        job.stop()


@pytest.mark.parametrize("then", ["step", "close"])
def test_the_loss_of_a_step_that_ctrl_c_left_running_is_told(machines, then):
    job = myelin.start(loop_model(), "run", 10**12, pace="lockstep", **machines)
    run = job.connect()
    before = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=lambda: (muscle_at(run, 100), os.kill(os.getpid(), signal.SIGINT))).start()
    with pytest.raises(KeyboardInterrupt):
        run.step(10**11, {"light": [1, 0]})
    signal.signal(signal.SIGINT, before)
    job = resumed(job, run)
    if then == "step":
        with pytest.raises(myelin.RunError, match="step"):
            run.step(5, {"light": [2, 0]})
        run.close()
    else:
        with pytest.warns(RuntimeWarning, match="a step has not returned"):
            run.close()
    job.stop()


@pytest.mark.parametrize("fills_gap", [True, False])
def test_a_robot_goes_on_where_one_sensor_is_ahead_of_another(fills_gap):
    with myelin.start(two_senses(), "run", 1000, pace="lockstep") as job:
        with job.connect() as killed:
            killed.step(10, {"light": [1, 0], "touch": [1]})
            for tick in range(10, 17):
                killed.send("light", tick, [1, 0])
        run = job.connect()
        assert run.tick() == 10
        with pytest.raises(myelin.InputError, match="the next step begins at tick 17"):
            run.step(10, {"light": [2, 0], "touch": [2]})
        assert run.tick() == 17
        gap = range(10, 17) if fills_gap else ()
        for tick in gap:
            run.send("touch", tick, [1])
        run.step(10, {"light": [2, 0], "touch": [2]})
        assert run.saved() == 27
        stepped = dict.fromkeys(range(17, 27), 2)
        assert logged(run) == dict.fromkeys(range(17), 1) | stepped
        assert logged(run, "touch") == dict.fromkeys([*range(10), *gap], 1) | stepped


@pytest.mark.parametrize("first", ["send", "step", "actuator", "tick", "wait_until_running"])
def test_the_first_call_after_a_resume_finds_the_run_going_on(machines, first):
    with myelin.start(loop_model(), "run", 10, pace="lockstep", **machines) as job:
        run = job.connect()
        run.step(10)
    for end in range(20, 60, 10):
        assert run.ended()
        with myelin.start_resume("run", end):
            receipt = run.send("light", end - 1, [end, 0]) if first == "send" else None
            stream = run.actuator("muscle", start=end - 1) if first == "actuator" else None
            assert first != "tick" or run.tick() == end - 10
            assert first != "wait_until_running" or run.wait_until_running()
            assert stream is None or (stream.poll(), stream.finished) != (None, True)
            run.step(10)
            assert receipt is None or receipt.result(60) == "accepted"
    run.close()


def test_a_receipt_does_not_outwait_the_connections_patience_with_silent_nodes(cli):
    with killable_run(cli, "--cluster", Cluster(cli).start().file) as run:
        run.wait_until_running()
    cli.end_all()
    with pytest.raises(myelin.RunError, match=r"no node of .* answers"), myelin.connect("run") as run:
        run.send("light", 5, [1, 0]).result(100)


def test_on_tick_goes_on_after_all_nodes_have_restarted(cli):
    def ticks():
        return [int(line) for line in Path("ticks").read_text().splitlines(keepends=True) if "\n" in line]

    cluster = Cluster(cli).start()
    job = myelin.start(loop_model(), "run", 10**7, cluster=cluster.file)
    with open("ticks", "w") as out:
        robot = subprocess.Popen([cli.program.with_name("recording_client"), "run", "--ticks"], stdout=out)
    wait_until(ticks, "it is called")
    cluster.kill()
    cluster.start()
    with job.connect() as run:
        run.wait_until_running()
        later = max(ticks()[-1], run.tick()) + 1000
        wait_until(lambda: ticks()[-1] > later, "it is called under the new clock")
    job.stop()
    assert robot.wait(PATIENCE_S) == 0
    assert ticks() == list(range(ticks()[0], ticks()[-1] + 1))
