"""Replays, forks and readers of input logs that are large, damaged, or far ahead of the modules."""

from pathlib import Path

import myelin
import numpy as np
import pytest
from commands import QUICK, attempt, begin, status_and_peak_mb, within
from harness import PATIENCE_S
from robots import LOCKSTEP
from verdict import promise


def sensing(*sensors, channels, **module):
    model = myelin.Model(seed=1)
    cells = model.module("m", **module).population("cells", channels, "IF_curr_delta")
    for name in sensors:
        model.sensor(name, cells, channels=channels, deadline=5, delay=20)
    return model


def test_a_replay_with_slow_modules_has_more_interventions_than_can_wait(cli):
    model = myelin.Model(seed=1)
    v1 = model.module("v1", interventions={"deadline": 5, "delay": 20})
    cells = v1.population("cells", 200_000, "IF_curr_exp", record=False)
    model.project(cells, cells, myelin.fixed_outdegree(20), weight=1e-5, delay=2)
    out = v1.population("out", 64, "IF_curr_delta")
    model.project(cells[:64], out, myelin.one_to_one(), weight=30, delay=2)
    model.current(cells, 30.0, start=1000, stop=4000)  # lets the input log get as far ahead as it may
    draw = np.random.default_rng(1)
    with myelin.start(model, "source", 38_500, copies=1, **LOCKSTEP) as job, job.connect() as run:
        run.step(37_000)
        for _ in range(140):
            currents = draw.uniform(0, 0.7, 200_000)
            currents[:64] *= 6
            receipt = run.set("v1.cells", run.tick(), i_offset=currents)
            run.step(10)
            assert receipt.result(PATIENCE_S) == "accepted"
        run.step(100)

    replay = attempt(cli, "replay", "source", "--out", "replay", "--threads", 1, seconds=10 * PATIENCE_S)
    with promise():
        assert replay.returncode == 0, replay.stderr
        assert cli("digest", "replay").stdout == cli("digest", "source").stdout


def test_a_follower_gives_saved_inputs_while_another_sensor_is_far_ahead(cli):
    model = sensing("film", "touch", channels=1)
    with myelin.start(model, "run", 5000, **LOCKSTEP) as job, job.connect() as run:
        follower = begin(cli, "export", "run", "inputs", "--follow")
        receipts = [run.send("film", tick, [tick % 5]) for tick in range(5000)]
        assert receipts[-1].result(PATIENCE_S) == "accepted"
        for step in range(100):
            run.step(20, {"touch": [step]})

        def rows():
            return [follower.output.read_text().count(f"{name},") for name in ("film", "touch")]

        with promise():
            assert within(PATIENCE_S, lambda: rows() == [2000, 2000]), rows()


@pytest.mark.parametrize(
    "module", [{}, {"interventions": {"deadline": 5, "delay": 20}}], ids=["samples", "interventions"]
)
def test_a_fork_does_without_the_end_of_its_parents_input_log(cli, module):
    model = sensing("touch", channels=64, **module)
    draw = np.random.default_rng(1)
    with myelin.start(model, "run", 200_000, snapshot_at=[1000], **LOCKSTEP) as job, job.connect() as run:
        for _ in range(200):
            run.step(1000, {"touch": draw.uniform(0, 2, (1000, 64))})
    cli("gather", "run", "--out", "gathered")
    _, *_, last = sorted(Path("gathered").glob("nodes/*/*/record/inputs/*/*"))
    damaged = bytearray(last.read_bytes())
    damaged[len(damaged) // 8] ^= 1
    last.write_bytes(damaged)

    fork = attempt(cli, "fork", "gathered", "--at", 1000, "--out", "fork", "--ticks", 1100, *QUICK)
    with promise():
        assert fork.returncode == 0, fork.stderr
        assert cli.export("fork", "inputs") == cli.export("run", "inputs", "--to", 1000)
    with myelin.connect("fork") as opened:
        assert opened.info.fork.interventions_left_behind == (None if module else 0)
    assert ("cannot tell how many" in fork.stderr) == bool(module)


@pytest.mark.parametrize("steps_late", [1, 15])
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_reading_five_late_inputs_does_not_hold_a_minute_of_them(cli, steps_late):
    frames = np.random.default_rng(1).integers(0, 2, (300, 1024)).astype(np.float32)

    def peak_mb(ticks):
        model = sensing("skin", channels=1024)
        with myelin.start(model, f"run{ticks}", ticks + 10, **LOCKSTEP) as job, job.connect() as run:
            for first in range(-300 * steps_late, ticks - 300 * steps_late, 300):
                run.step(300)
                if first >= 0:
                    receipts = [run.send("skin", first + index, each) for index, each in enumerate(frames)]
                    assert receipts[-1].result(PATIENCE_S) == "late"
            run.step(10)
        status, peak = status_and_peak_mb(cli, "export", job.path, "inputs", "--to", 5)
        assert status == 0
        return peak

    short, long = peak_mb(6000), peak_mb(90_000)
    with promise():
        assert long - short <= 270  # the readers have buffers, and the samples are 370 MB


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_late_inputs_that_do_not_fit_in_memory_at_once_are_read_with_their_own_values(cli):
    ticks, channels = 5000, 2048
    frames = np.random.default_rng(1).integers(0, 1000, (2, ticks, channels)).astype(np.float32)
    model = sensing("skin", "fur", channels=channels)
    with myelin.start(model, "run", 10_500, **LOCKSTEP) as job, job.connect() as run:
        run.step(9500)
        for tick in np.random.default_rng(2).permutation(ticks).tolist():
            receipts = [
                run.send(name, tick, frames[index, tick]) for index, name in enumerate(["skin", "fur"])
            ]
            if tick % 50 == 0:
                assert [receipt.result(PATIENCE_S) for receipt in receipts] == ["late", "late"]
        assert [receipt.result(PATIENCE_S) for receipt in receipts] == ["late", "late"]
        run.step(1000)

    with myelin.connect("run") as run:
        for index, name in enumerate(["skin", "fur"]):
            late = [each for each in run.inputs() if each.sensor == name and each.status == "late"]
            assert [each.tick for each in late] == list(range(ticks))
            assert np.array_equal([each.values for each in late], frames[index])
