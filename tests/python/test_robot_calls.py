"""offer(), at() and now(). No test depends on how many samples were in time."""

import itertools
import os
import signal

import myelin
import numpy as np
import pytest
from harness import wait_until
from networks import loop_model

ENDLESS = 10**7


def recorded(run):
    return np.concatenate([batch.values[0] for batch in run.actuators(follow=False)])


def accepted(run):
    return [sample for sample in run.inputs() if sample.status == "accepted"]


def signal_nodes(cli, number):
    for pid, words in cli.processes().items():
        if words[1:2] == ["node"]:
            os.kill(pid, number)


def test_offers_that_bunch_are_logged_in_order_and_closing_keeps_the_last():
    with myelin.start(loop_model(), "run", ENDLESS, threads=1) as job:
        with job.connect() as run:
            run.wait_until_running()
            first, count = run.tick(), 0
            while count < 2000 or run.tick() < first + 50:
                count += 1
                run.offer("light", [count, 0])
        with job.connect() as run:
            wait_until(lambda: [s for s in accepted(run) if s.values[0] == count], "the last offer is in")
            job.stop()
            logged = [(sample.tick, int(sample.values[0])) for sample in run.inputs()]
            digest = run.digest()
    ticks, counts = zip(*logged)
    assert list(ticks) == sorted(set(ticks)) and list(counts) == sorted(counts)
    with myelin.connect(myelin.replay("run", "again")) as again:
        assert again.digest() == digest


@pytest.mark.race  # offers race the clock
def test_of_offers_that_bunch_the_log_has_each_ticks_newest():
    model = myelin.Model()
    cells = model.module("eye").population("cells", 1, "IF_curr_exp")
    # With a short deadline, a slow answer would move an offer to a later tick.
    model.sensor("light", cells, deadline=200, delay=250)
    with myelin.start(model, "run", ENDLESS, threads=1) as job:
        with job.connect() as run:
            wait_until(lambda: run.saved() > 0, "the clock runs")
            brackets = []
            while len(brackets) < 2000 or brackets[-1][0] <= brackets[0][0] + 50:
                before = run.tick()
                run.offer("light", [len(brackets)])
                brackets.append((before, run.tick()))
        with job.connect() as run:
            logged = [(sample.tick, int(sample.values[0])) for sample in run.inputs()]
        job.stop()
    counts = {count for _, count in logged}
    for index, (own, following) in enumerate(itertools.pairwise(brackets)):
        if own[0] == following[1]:
            assert index not in counts
        elif own[1] < following[0]:
            assert index in counts
    assert all(tick >= brackets[index][0] for tick, index in logged)


@pytest.mark.parametrize(("channels", "deadline"), [(2, 1), (5000, 20)])
def test_one_offer_before_the_clock_starts_is_accepted_once(channels, deadline):
    model = myelin.Model()
    cells = model.module("eye").population("cells", channels, "SpikeSourcePoisson")
    model.sensor("light", cells, kind="rate", channels=channels, deadline=deadline, delay=30)
    with myelin.start(model, "run", ENDLESS, threads=1) as job:
        with job.connect() as run:
            run.offer("light", np.ones(channels))
        with job.connect() as run:
            assert len(wait_until(lambda: accepted(run), "it is in the log")) == 1
        job.stop()


@pytest.mark.filterwarnings("ignore:sensor light had")
def test_an_offer_that_is_refused_goes_again():
    model = myelin.Model()
    cells = model.module("eye").population("cells", 1, "IF_curr_exp")
    model.sensor("light", cells, deadline=200, delay=250)
    with myelin.start(model, "run", ENDLESS, threads=1) as job, job.connect() as run:
        run.wait_until_running()
        first = run.tick() + 100
        for tick in range(first, first + 50):
            run.send("light", tick, [1])
        wait_until(lambda: run.tick() >= first, "the ticks that have their samples begin")
        run.offer("light", [2])
        wait_until(lambda: [s for s in accepted(run) if s.values[0] == 2], "it is accepted")
        job.stop()


@pytest.mark.parametrize(
    ("pace", "sensor", "values", "cause"),
    [
        ("lockstep", "light", [1, 1], r"no clock to offer a sample by: give it to step\(\)"),
        (False, "light", [1, 1], "an unpaced run waits for no sample"),
        (True, "light", [1, np.nan], "not finite"),
        (True, "ligth", [1, 1], "unknown sensor"),
    ],
)
def test_a_bad_offer_is_refused(pace, sensor, values, cause):
    with myelin.start(loop_model(), "run", ENDLESS, pace=pace, threads=1) as job, job.connect() as run:
        run.wait_until_running()
        with pytest.raises(myelin.InputError, match=cause):
            run.offer(sensor, values)
        job.stop()


def test_now_is_never_early_and_at_gives_any_tick():
    with myelin.start(loop_model(), "run", ENDLESS, threads=1) as job, job.connect() as run:
        muscle = run.actuator("muscle", start=0)
        seen = []
        for _ in itertools.islice(run.ticks(), 600):
            seen.append(muscle.now())
            assert run.time_until(seen[-1][0] + 1) < 0.001
            assert seen[-1][0] < run.tick()
        assert [tick for tick, _ in seen] == sorted(tick for tick, _ in seen)
        ahead = run.tick() + 100
        asked = [ahead, ahead, 3, 500, 499, ahead + 1]
        seen += [muscle.at(tick) for tick in asked]
        assert [tick for tick, _ in seen[-6:]] == asked
        wait_until(lambda: muscle.now()[0] > ahead, "it follows the clock")
        with pytest.raises(TimeoutError):
            muscle.at(ENDLESS - 1, timeout=0.01)
        for tick in (-1, ENDLESS):
            with pytest.raises(myelin.InputError, match=f"and not {tick}"):
                muscle.at(tick)
        assert [tick for tick, _ in itertools.islice(muscle, 700)] == list(range(700))
        wait_until(lambda: run.saved() > ahead + 1, "those ticks are saved")
        job.stop()
        record = recorded(run)
        assert run.saved() == len(record)
        seen += [muscle.now(), muscle.at(70)]
        assert seen[-2][0] == len(record) - 1 and record.any()
        assert all((values == record[tick]).all() for tick, values in seen)


def test_now_does_not_wait_for_a_run_that_stands_still(cli):
    with myelin.start(loop_model(), "run", ENDLESS, threads=1) as job, job.connect() as run:
        muscle = run.actuator("muscle")
        muscle.now()
        signal_nodes(cli, signal.SIGSTOP)
        wait_until(lambda: run.tick() - muscle.now(timeout=60)[0] > 200, "the command is old")
        signal_nodes(cli, signal.SIGCONT)
        present = run.tick()
        wait_until(lambda: muscle.now()[0] > present, "it has caught up")
        job.stop()


def test_now_in_lock_step_is_the_last_steps():
    with myelin.start(loop_model(), "run", 1000, pace="lockstep", threads=1) as job, job.connect() as run:
        muscle = run.actuator("muscle")
        for ticks in (40, 1, 600):
            returned = run.step(ticks, {"light": [1, 0]})["muscle"]
            tick, values = muscle.now()
            assert tick == run.tick() - 1 and (values == returned).all()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("outage", ["stop", "crash"])
def test_a_loop_goes_on_under_a_new_clock(cli, outage):
    with myelin.start(loop_model(), "run", ENDLESS, threads=1) as job, job.connect() as run:
        muscle = run.actuator("muscle")

        def loop_is_closed(level):
            run.offer("light", [level, 0])
            return any(s.values[0] == level and s.tick < muscle.now()[0] for s in accepted(run))

        wait_until(lambda: loop_is_closed(1), "a sample is in")
        if outage == "stop":
            job.stop()
            job = myelin.start_resume("run", ENDLESS)
        else:
            signal_nodes(cli, signal.SIGKILL)
        wait_until(lambda: loop_is_closed(2), "a later one is in")
        job.stop()
