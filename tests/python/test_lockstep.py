"""A robot and a run in lock-step."""

import itertools
import os
import signal
import warnings
from concurrent.futures import ThreadPoolExecutor

import myelin
import numpy as np
import pytest
from harness import wait_until
from networks import exported_spikes, loop_model, spike_rows


def drive(run, steps, ticks=20):
    """A closed loop, which lights the side whose muscle is weaker."""
    seen = [np.zeros(2)]
    for _ in range(steps):
        seen.append(run.step(ticks, {"light": np.eye(2)[seen[-1].argmin()]})["muscle"])
    return np.array(seen[1:])


def test_the_same_robot_gives_the_same_record(cli):
    trials = []
    for out, nodes in (("one", 3), ("two", 4)):
        with myelin.start(loop_model(), out, 1000, pace="lockstep", nodes=nodes) as job, job.connect() as run:
            trials.append(drive(run, 50))
    np.testing.assert_array_equal(*trials)
    assert set(trials[0].argmin(axis=1)) == {0, 1}
    assert cli.digest("one") == cli.digest("two") == cli.digest(myelin.replay("one", "again"))
    with myelin.connect("one") as run:
        saved = np.concatenate([batch.values[0] for batch in run.actuators()])
        np.testing.assert_array_equal(trials[0], saved[19::20])
        assert [(each.tick, each.status) for each in run.inputs()] == [(k, "accepted") for k in range(1000)]


@pytest.mark.parametrize("copies", [1, 2])
def test_a_step_is_saved_when_it_ends_and_no_tick_after_it(cli, copies):
    with myelin.start(loop_model(), "run", 1000, pace="lockstep", copies=copies) as job, job.connect() as run:
        rows = []
        for ticks in (1, 19, 12, 5, 5, 70):
            run.step(ticks, {"light": [1, 0]})
            assert run.saved() == run.tick()
            rows.append(spike_rows(run, follow=False))
            assert exported_spikes(cli, "run") == rows[-1]
    assert cli.status("run")["saved_ticks"] == 112
    assert all(later[: len(earlier)] == earlier for earlier, later in itertools.pairwise(rows))
    cli("verify", "run")
    assert exported_spikes(cli, myelin.replay("run", "again")) == rows[-1]


@pytest.mark.parametrize("confirm", [True, False])
def test_steps_outlive_killed_nodes_and_a_resume(cli, confirm):
    def step(run, confirm=confirm):
        return run.step(10, {"light": [run.tick() % 3, 1]}, confirm=confirm)["muscle"]

    with myelin.start(loop_model(), "calm", 600, pace="lockstep") as job, job.connect() as run:
        calm = [step(run, confirm=True) for _ in range(60)]
    seen = []
    with myelin.start(loop_model(), "run", 410, pace="lockstep", nodes=5) as job, job.connect() as run:
        for key, role in (("roles", "input_leader"), ("computes", "motor")):
            seen += [step(run) for _ in range(9)]
            holders = wait_until(
                lambda: [node for node in run.status()["nodes"] if node["up"] and role in node[key]],  # noqa: B023
                f"a node has {role}",
            )
            os.kill(holders[0]["pid"], signal.SIGKILL)
        seen += [step(run) for _ in range(23)]
    resumed = cli.start("resume", "run", "--ticks", 600)
    wait_until(lambda: cli.status("run")["phase"] == "running", "the run is resumed")
    with myelin.connect("run") as run:
        assert run.tick() == 410
        seen += [step(run) for _ in range(19)]
    resumed.wait()
    np.testing.assert_array_equal(seen, calm)
    assert cli.digest("run") == cli.digest("calm") == cli.digest(myelin.replay("run", "again"))
    cli("verify", "run")


def test_a_bad_step_loses_nothing():
    with myelin.start(loop_model(), "run", 50, pace="lockstep") as job, job.connect() as run:
        run.step(10, {"light": [1, 0]})
        for ticks, samples, cause in (
            (0, {}, "at least one tick"),
            (41, {}, "passes the run's end, at tick 50"),
            (5, {"lihgt": [1, 0]}, "light"),
            (5, {"light": [1]}, "2 channels"),
        ):
            with pytest.raises(myelin.InputError, match=cause):
                run.step(ticks, samples)
        assert run.tick() == 10
        run.step(40)
    with myelin.connect("run") as run:
        assert run.saved() == 50 and len(list(run.inputs())) == 10


def test_only_lockstep_takes_steps():
    with myelin.connect(myelin.run(loop_model(), "run", 10, pace=False)) as run:
        assert not run.info.lockstep
        with pytest.raises(myelin.InputError, match="lockstep"):
            run.step(1)


def camera_model():
    """An event camera of 16 pixels, which fire one tick later, and a sense of touch."""
    model = myelin.Model(seed=2)
    eye = model.module("eye", interventions={"deadline": 0, "delay": 0})
    pixels = eye.population("pixels", 16, "SpikeSourceArray")
    skin = model.module("skin").population("cells", 4, "SpikeSourcePoisson", record=False)
    model.sensor("camera", pixels, kind="spikes", deadline=0, delay=1)
    model.sensor("touch", skin, kind="rate", channels=2, deadline=0, delay=30)
    model.actuator("seen", pixels, tau=5)
    return model


def logged(run, sensor="camera"):
    rows = [each for each in run.inputs() if each.sensor == sensor]
    return {each.tick: each.values.tolist() if each.status == "accepted" else "late" for each in rows}


def test_a_step_takes_a_sample_for_each_tick(cli):
    with myelin.start(camera_model(), "run", 8, pace="lockstep") as job, job.connect() as run:
        run.step(4, {"camera": [[3, 1], None, [], np.arange(16) == 9], "touch": np.arange(8).reshape(4, 2)})
        run.step(2, {"camera": np.eye(16, dtype=bool)[[5, 6]], "touch": [None, [1, 1]]})
        run.step(2, {"camera": np.arange(16) > 13})
    with myelin.connect("run") as run:
        assert logged(run) == {0: [3, 1], 2: [], 3: [9], 4: [5], 5: [6], 6: [14, 15], 7: [14, 15]}
        assert logged(run, "touch") == {0: [0, 1], 1: [2, 3], 2: [4, 5], 3: [6, 7], 5: [1, 1]}
        fired = [(tick, neuron) for tick, _, _, neuron in spike_rows(run)]
    assert fired == [(1, 1), (1, 3), (4, 9), (5, 5), (6, 6), (7, 14), (7, 15)]
    assert cli.digest(myelin.replay("run", "again")) == cli.digest("run")


def test_arrays_that_could_be_misread_are_refused():
    frame = np.arange(16) % 5 == 4
    with myelin.start(camera_model(), "run", 8, pace="lockstep") as job, job.connect() as run:
        for values, cause in (
            (frame.astype(np.uint8), "looks like a frame"),
            (frame * 2.0, "looks like a frame"),
            (frame[:9], "has 16 values"),
            (frame.reshape(2, 8), "has 16 values|flat"),
            (np.array([[1, 2], [3, 0]]), "coordinates|flat"),
            (np.nonzero(frame.reshape(4, 4)), "flat"),
            ([[1], [2], [3]], "each of the step's 2 ticks|flat"),
            ([[1], 2], "for each tick|flat"),
            ([2 + 1e-9], "fractions"),
            ([2 + 1j], "real numbers"),
            (["3"], "real numbers"),
            (np.ma.masked_equal([1, 2], 2), "masked"),
        ):
            with pytest.raises(myelin.InputError, match=cause):
                run.step(2, {"camera": values})
            with pytest.raises(myelin.InputError, match=cause):
                run.send("camera", 0, values)
        for change in ({"rate": [True, False, True, True]}, {"rate": np.ones((2, 2))}, {"rate": "5"}):
            with pytest.raises(myelin.InputError, match=r"^rate"):
                run.set("skin", 0, **change)
        with pytest.raises(myelin.InputError, match="whole numbers"):
            run.set("eye.pixels[0:1]", 0, spike_ticks=[[False, True]])
        with pytest.raises(TypeError):
            run.silence("eye", np.float32(1.5))
        run.step(8)
        assert not list(run.inputs()) and not list(run.interventions())


@pytest.mark.parametrize("settle", [False, True])
def test_calls_count_in_their_order_whether_or_not_the_log_has_answered(settle):
    with myelin.start(camera_model(), "run", 40, pace="lockstep") as job, job.connect() as run:
        sent = [run.send(sensor, tick, [1, 2]) for tick in range(10) for sensor in ("camera", "touch")]
        if settle:
            assert {each.result(60) for each in sent} == {"accepted"}
        assert run.tick() == 0
        too_late, in_time = run.silence("eye", 9), run.silence("eye", 10, until=10)
        assert (too_late.result(60), in_time.result(60)) == ("late", "accepted")
        run.send("camera", 15, [7])
        for ticks, samples in ((10, {"camera": [4]}), (20, {"camera": [None] * 15 + [[4]] * 5})):
            with pytest.raises(myelin.InputError, match="already been supplied"):
                run.step(ticks, {"touch": [None] * 10 + [[5, 5]] * (ticks - 10), **samples})
            assert run.tick() == 0
        run.step(20, {"camera": [None] * 19 + [[4]]})
        assert run.send("camera", 18, []).result(60) == "late"
        with pytest.raises(myelin.InputError, match="another sample"):
            run.send("camera", 19, [5]).result(60)
        run.step(20)
        assert logged(run) == {tick: [1, 2] for tick in range(10)} | {15: [7], 18: "late", 19: [4]}
        assert list(logged(run, "touch")) == list(range(10))


def test_samples_may_be_sent_any_way_ahead_of_their_step():
    ticks = range(1, 25_000, 2)
    with myelin.start(camera_model(), "run", 25_000, pace="lockstep") as job, job.connect() as run:
        receipts = [run.send("camera", tick, [tick % 16]) for tick in reversed(ticks)]
        run.step(25_000, {"touch": [1, 1]})
        assert {each.result(0) for each in receipts} == {"accepted"}
        assert logged(run) == {tick: [tick % 16] for tick in ticks}


def test_connections_never_lose_each_others_samples_in_silence():
    with myelin.start(camera_model(), "run", 60, pace="lockstep") as job:
        one, two = job.connect(), job.connect()
        one.step(10, {"camera": [1]})
        two.step(10, {"camera": [2]})
        with pytest.raises(myelin.InputError, match="the next step begins at tick 20"):
            one.step(15, {"camera": [3], "touch": [3, 3]})
        one.step(10, {"camera": [4]})

        assert two.send("camera", 30, [5]).result(60) == "accepted"
        displaced = two.send("camera", 35, [6])
        with pytest.raises(myelin.InputError, match="tick 30 of sensor camera"):
            one.step(10, {"camera": [7], "touch": [7, 7]})
        one.step(10, {"camera": [None] + [[8]] * 9})
        with pytest.raises(myelin.InputError, match="another sample"):
            displaced.result(60)

        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(one.step, 20, {"touch": [9, 9]}, elsewhere=["camera"])
            wait_until(lambda: len(logged(two, "touch")) == 20, "the step is under way")
            for tick in range(40, 60):
                two.send("camera", tick, [9])
            waiting.result(60)
    with myelin.connect("run") as run:
        expected = [1] * 10 + [2] * 10 + [4] * 10 + [5] + [8] * 9 + [9] * 20
        assert logged(run) == {tick: [pixel] for tick, pixel in enumerate(expected)}
        assert list(logged(run, "touch")) == list(range(40, 60))


@pytest.mark.filterwarnings("ignore:the sample for tick")
def test_nothing_overtakes_a_step_that_is_not_confirmed():
    with myelin.start(loop_model(), "run", 300, pace="lockstep") as job, job.connect() as run:
        receipts = []
        for tick in range(300):
            run.step(1, {"light": [1, 0]} if tick % 2 else {}, confirm=False)
            if tick % 10 == 0:
                receipts.append(run.send("light", tick, [0, 1]))
        assert {each.result(60) for each in receipts} == {"late"}
        assert run.saved() == 300
        expected = {tick: [1, 0] for tick in range(1, 300, 2)} | dict.fromkeys(range(0, 300, 10), "late")
        assert logged(run, "light") == expected


@pytest.mark.parametrize("then", ["step", "saved", "close"])
def test_a_step_that_is_not_confirmed_loses_no_sample_in_silence(then):
    with myelin.start(loop_model(), "run", 100, pace="lockstep") as job:
        one, two = job.connect(), job.connect()
        one.step(1, {"light": [1, 0]})
        two.step(1, {"light": [2, 0]})
        # It is refused at once if `one` happens to have heard of the other step.
        with pytest.raises((myelin.RunError, myelin.InputError), match="tick 1 of sensor light"):
            one.step(1, {"light": [3, 0]}, confirm=False)
            one.step(50) if then == "step" else getattr(one, then)()
        assert logged(two, "light") == {0: [1, 0], 1: [2, 0]}


def test_a_lost_input_warns_unless_its_receipt_was_read():
    with myelin.start(camera_model(), "run", 30, pace="lockstep") as job, job.connect() as run:
        run.step(10)
        with warnings.catch_warnings(action="error"):
            assert run.silence("eye", 9).result(60) == "late"
            run.step(5)
        for lose, text in (
            (lambda: run.silence("eye", 3), "module eye for tick 3 has no effect, because it was late"),
            (lambda: run.send("camera", 3, [1]), "tick 3 of sensor camera has no effect"),
            (lambda: run.silence("eye", 30), "the run ends before tick 30"),
        ):
            wait_until(lose().done, "the log has answered")
            with pytest.warns(RuntimeWarning, match=text):
                run.step(5)


def test_steps_read_a_run_without_inputs_from_where_it_begins():
    model = myelin.Model(seed=4)
    cells = model.module("brain").population("cells", 50, "SpikeSourcePoisson", params={"rate": 80})
    with myelin.start(model, "bare", 200, pace="lockstep") as job, job.connect() as run:
        wait_until(run.ended, "the run is over")
        assert [(run.tick(), run.step(100)) for _ in range(2)] == [(0, {}), (100, {})]
    model.actuator("out", cells, tau=10)
    with myelin.connect(myelin.run(model, "parent", 300, pace=False)) as run:
        values = np.concatenate([batch.values[0] for batch in run.actuators()])
    with myelin.start_fork("parent", "fork", 100, 200, pace="lockstep") as job, job.connect() as run:
        assert (run.tick(), run.step(100)["out"]) == (100, values[199])
    with myelin.start_resume("fork", 300) as job, job.connect() as run:
        assert (run.step(7)["out"], run.tick()) == (values[206], 207)
