"""Times lock-step, interventions and cameras through Python, at a small, a usual and a tenfold size.

    PYTHONPATH=build/python python benchmarks/inputs.py CASE [SIZE...] [--no-confirm]

The cases are steps, set, rates, camera, kill and disk. The first four must equal their replays.
"""

import os
import signal
import sys
import tempfile
import time
import timeit
from collections.abc import Callable
from functools import partial
from pathlib import Path

import myelin
import numpy as np

STEP_TICKS = 20
PIXELS = 640 * 480
CONFIRM = "--no-confirm" not in sys.argv


def brain(neurons: int, interventions: dict[str, int] | None = None) -> myelin.Model:
    """Two regions in a loop, with a sensor and an actuator."""
    model = myelin.Model(seed=1)
    regions = [
        model.module(name, interventions=interventions).population("cells", neurons // 2, "IF_curr_exp")
        for name in ("sensory", "motor")
    ]
    for source, target in (regions, regions[::-1]):
        model.poisson(target, rate=1500, weight=0.1)
        model.project(source, target, myelin.fixed_outdegree(min(500, neurons // 2)), weight=-0.002, delay=5)
    model.sensor("range", regions[0], channels=10, gain=0.1, deadline=5, delay=20)
    model.actuator("wheels", regions[1], channels=2, tau=50)
    return model


def replay_seconds(run: Path) -> float:
    with myelin.connect(myelin.replay(run, run.with_name("again"))) as again, myelin.connect(run) as first:
        if again.digest() != first.digest():
            raise SystemExit("the replay differs")
        return float(again.report()["wall_s"])


def in_steps(model: myelin.Model, out: Path, steps: int, step: Callable[[myelin.Connection], object]) -> str:
    with myelin.start(model, out, steps * STEP_TICKS, pace="lockstep") as job, job.connect() as run:
        run.wait_until_running()
        times = [time.perf_counter()]
        for _ in range(steps):
            step(run)
            times.append(time.perf_counter())
        run.saved()
        seconds = time.perf_counter() - times[0]
    replay = replay_seconds(out)
    median = 1000 * np.median(np.diff(times))
    return (
        f"{seconds:.2f} s, median step {median:.2f} ms; replay {replay:.2f} s, ratio {seconds / replay:.2f}"
    )


def sense(run: myelin.Connection) -> None:
    run.step(STEP_TICKS, {"range": np.ones(10)}, confirm=CONFIRM)


def steps(out: Path, neurons: int) -> str:
    return in_steps(brain(neurons), out, 200, sense)


def kill(out: Path, neurons: int) -> str:
    """The longest of 300 steps after each of four nodes in turn is killed, in a run of its own."""
    waits = []
    for victim in range(4):
        folder = out.with_name(f"run-{victim}")
        with (
            myelin.start(brain(neurons), folder, 8000, pace="lockstep", nodes=4) as job,
            job.connect() as run,
        ):
            for _ in range(100):
                sense(run)
            node = run.status()["nodes"][victim]
            sense(run)
            os.kill(node["pid"], signal.SIGKILL)
            longest = max(timeit.repeat(partial(sense, run), repeat=299, number=1))
        waits.append(f"{1000 * longest:.0f} ms ({' '.join(node['roles'] + node['computes'])})")
    return ", ".join(waits)


def set_and_wait(out: Path, neurons: int) -> str:
    """A value for each neuron, a step, and the wait until it is published."""
    currents = np.random.default_rng(1).uniform(0, 0.01, neurons // 2)

    def step(run: myelin.Connection) -> None:
        run.set("sensory", run.tick(), i_offset=currents)
        run.step(STEP_TICKS)
        run.saved()

    return in_steps(brain(neurons, {"deadline": 0, "delay": 0}), out, 100, step)


def rates(out: Path, channels: int) -> str:
    model = brain(200)
    retina = model.module("retina").population("on", channels, "SpikeSourcePoisson")
    model.sensor("camera", retina, kind="rate", channels=channels, deadline=5, delay=20)
    frames = np.random.default_rng(1).uniform(0, 20, (7, channels)).astype(np.float32)
    return in_steps(
        model, out, 100, lambda run: run.step(STEP_TICKS, {"camera": frames[run.tick() % 7]}, confirm=CONFIRM)
    )


def camera(out: Path, events_a_second: int) -> str:
    """Six paced seconds beside a small sensor. The input log's leader is killed halfway."""
    model = brain(200)
    pixels = model.module("retina").population("pixels", PIXELS, "SpikeSourceArray")
    model.sensor("camera", pixels, kind="spikes", deadline=5, delay=20)
    events = np.random.default_rng(1).integers(0, PIXELS, (100, events_a_second // 1000))
    receipts: dict[str, list[myelin.Receipt]] = {"range": [], "camera": []}
    with myelin.start(model, out, 6000, nodes=4) as job, job.connect() as run:
        run.wait_until_running()
        leader = next(node["pid"] for node in run.status()["nodes"] if "input_leader" in node["roles"])
        for tick in run.ticks():
            receipts["camera"].append(run.send("camera", tick, events[tick % 100]))
            receipts["range"].append(run.send("range", tick, np.ones(10)))
            if tick == 3000:
                os.kill(leader, signal.SIGKILL)
        late = {name: sum(each.result() == "late" for each in sent[:-50]) for name, sent in receipts.items()}
    with myelin.connect(out) as run:
        report = run.report()
    replay_seconds(out)
    return f"late samples {late}; {report['overrun_ticks']} late ticks in {report['wall_s']:.2f} s"


def disk(out: Path, ticks: int) -> str:
    """Bytes on all nodes for each of 1,000 events a tick, whose pixels are recorded."""
    model = myelin.Model(seed=1)
    pixels = model.module("retina").population("pixels", PIXELS, "SpikeSourceArray")
    model.sensor("camera", pixels, kind="spikes", deadline=5, delay=20)
    scattered = np.random.default_rng(1).integers(0, PIXELS, (100, 1000))
    figures = []
    for order, events in (("random", scattered), ("ascending", np.sort(scattered))):
        folder = out.with_name(order)
        with myelin.start(model, folder, ticks, pace="lockstep") as job, job.connect() as run:
            for _ in range(ticks // len(events)):
                run.step(len(events), {"camera": list(events)})
        size = sum(file.stat().st_size for file in folder.rglob("*") if file.is_file())
        figures.append(f"{size / ticks / 1000:.1f} bytes in {order} order")
    return ", ".join(figures)


CASES: dict[str, tuple[Callable[[Path, int], str], tuple[int, ...]]] = {
    "steps": (steps, (200, 40_000, 400_000)),
    "set": (set_and_wait, (200, 40_000, 400_000)),
    "rates": (rates, (256, 16_384, 163_840)),
    "kill": (kill, (200, 40_000)),
    "disk": (disk, (2_000, 20_000, 200_000)),
    "camera": (camera, (10_000, 1_000_000, 10_000_000)),
}

if __name__ == "__main__":
    case, sizes = CASES[sys.argv[1]]
    for size in [int(word) for word in sys.argv[2:] if word.isdigit()] or sizes:
        with tempfile.TemporaryDirectory() as folder:
            print(f"{sys.argv[1]} {size}: {case(Path(folder) / 'run', size)}", flush=True)
