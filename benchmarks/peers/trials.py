#!/usr/bin/env python3
"""The jobs of ../trials.py in NEST and in Brian2 standalone, with one process for each core.

Each process first builds and compiles what it can reuse, which is not counted.
"""

import argparse
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from multiprocessing.synchronize import Barrier
from typing import Any

import numpy as np

GRID = [(g, rate) for g in np.linspace(3, 8, 10) for rate in np.linspace(7000, 12_000, 10)]
Trial = Callable[[int], float]  # from its number to its result


def quiet_nest() -> Any:
    import nest

    nest.verbosity = nest.VerbosityLevel.ERROR
    return nest


def nest_sweep(_folder: str) -> Trial:
    nest = quiet_nest()

    def trial(number: int) -> float:
        g, rate = GRID[number * 37 % len(GRID)]
        nest.ResetKernel()
        nest.resolution = 1.0
        params = {"tau_m": 20.0, "E_L": 0.0, "V_reset": 10.0, "V_th": 20.0, "t_ref": 2.0, "V_m": 0.0}
        cells, recorder = nest.Create("iaf_psc_delta", 500, params), nest.Create("spike_recorder")
        for sources, weight in [(cells[:400], 0.1), (cells[400:], -0.1 * g)]:
            rule = {"rule": "fixed_indegree", "indegree": len(sources) // 10}
            nest.Connect(sources, cells, rule, {"weight": weight, "delay": 2.0})
        nest.Connect(nest.Create("poisson_generator", params={"rate": rate}), cells, syn_spec={"weight": 0.1})
        nest.Connect(cells, recorder)
        nest.Simulate(1000)
        return float(recorder.n_events / 500)

    return trial


def standalone(folder: str) -> Any:
    import brian2

    brian2.set_device("cpp_standalone", directory=folder, build_on_run=False)
    brian2.defaultclock.dt = brian2.ms
    return brian2


def brian_sweep(folder: str) -> Trial:
    b, random = standalone(folder), np.random.default_rng(0)
    equations = "dv/dt = -v/(20*ms) : 1 (unless refractory)\nrate : 1 (shared)\ng : 1 (shared)"
    cells = b.NeuronGroup(
        500, equations, threshold="v > 20", reset="v = 10", refractory=2 * b.ms, method="exact"
    )
    cells.run_regularly("v += 0.1*poisson(rate/1000)", when="before_thresholds")
    network = b.Network(cells, monitor := b.SpikeMonitor(cells))
    for first, last, on_pre in [(0, 400, "v += 0.1"), (400, 500, "v -= 0.1*g_post")]:
        network.add(synapses := b.Synapses(cells, cells, on_pre=on_pre, delay=2 * b.ms))
        targets = np.repeat(np.arange(500), (last - first) // 10)
        synapses.connect(i=random.integers(first, last, len(targets)), j=targets)
    network.run(b.second, namespace={})
    b.device.build(directory=folder, run=False)

    def trial(number: int) -> float:
        g, rate = GRID[number * 37 % len(GRID)]
        b.device.run(run_args={cells.g: g, cells.rate: rate}, with_output=False)
        return len(monitor.t[:]) / 500

    return trial


def nest_evolution(_folder: str) -> Trial:
    """Its result is the episode's steps, since candidates differ in those."""
    import gymnasium

    nest, pole = quiet_nest(), gymnasium.make("CartPole-v1")
    gains, reflex = 300 * np.array([0.4, 0.5, 5, 1]), np.repeat([[-0.3, 0.3], [0.3, -0.3]], 4, axis=0)

    def trial(number: int) -> float:
        genes = reflex + 0.4 * np.random.default_rng(number).normal(size=(8, 2))
        nest.ResetKernel()
        nest.resolution = 1.0
        rates, senses = nest.Create("poisson_generator", 8), nest.Create("parrot_neuron", 160)
        params = {"tau_m": 5.0, "E_L": -65.0, "V_reset": -65.0, "V_th": -50.0, "t_ref": 1.0, "V_m": -65.0}
        cells, recorders = nest.Create("iaf_psc_delta", 20, params), nest.Create("spike_recorder", 2)
        for channel in range(8):
            nest.Connect(rates[channel], senses[20 * channel : 20 * channel + 20])
        nest.Connect(senses, cells, syn_spec={"weight": np.kron(genes, np.ones((20, 10))).T})
        nest.Connect(
            nest.Create("poisson_generator", params={"rate": 3000.0}), cells, syn_spec={"weight": 0.8}
        )
        nest.Connect(cells[:10], recorders[0])
        nest.Connect(cells[10:], recorders[1])
        state, fell, steps = pole.reset(seed=number)[0], False, 0
        while not fell and steps < 200:
            rates.rate = np.maximum(np.concatenate([state * gains, -state * gains]), 0).tolist()
            recorders.n_events = 0
            nest.Simulate(20.0)
            left, right = recorders.n_events
            state, _, fell, *_ = pole.step(int(right > left))
            steps += 1
        return steps

    return trial


def brian_fly(folder: str) -> Trial:
    b, random = standalone(folder), np.random.default_rng(0)
    size, count = 138_000, 15_000_000
    equations = "dv/dt = -v/(20*ms) + g/ms : 1 (unless refractory)\ndg/dt = -g/(5*ms) : 1"
    cells = b.NeuronGroup(
        size, equations, threshold="v > 15", reset="v = 0", refractory=2 * b.ms, method="exact"
    )
    synapses = b.Synapses(cells, cells, "w : 1", on_pre="g += w", delay=2 * b.ms)
    ends = random.integers(size, size=(2, count))
    synapses.connect(i=ends[0], j=ends[1])
    synapses.w = random.choice([0.05, -0.1], count, p=[0.7, 0.3])
    drive, monitor = b.PoissonInput(cells[:400], "g", 1, 100 * b.Hz, 3), b.SpikeMonitor(cells)
    b.Network(cells, synapses, drive, monitor).run(b.second, namespace={})
    b.device.build(directory=folder, run=False)

    def trial(_number: int) -> float:
        b.device.run(with_output=False)
        return len(monitor.t[:])

    return trial


# With how many trials each process makes.
JOBS = {
    job.__name__: (job, count)
    for job, count in [(nest_sweep, 20), (brian_sweep, 20), (nest_evolution, 30), (brian_fly, 3)]
}


def work(name: str, process: int, ready: Barrier) -> tuple[float, list[float]]:
    job, count = JOBS[name]
    with tempfile.TemporaryDirectory() as folder:
        trial = job(folder)
        ready.wait()
        began = time.perf_counter()
        results = [trial(process * count + number) for number in range(count)]
        return time.perf_counter() - began, results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--processes", type=int, nargs="+", default=[1, 4])
    options = parser.parse_args()
    for name in options.jobs:
        for processes in options.processes:
            with multiprocessing.Manager() as manager, multiprocessing.Pool(processes) as pool:
                ready = manager.Barrier(processes)
                seconds, results = zip(
                    *pool.starmap(work, [(name, each, ready) for each in range(processes)], 1), strict=True
                )
            each = 1000 * np.mean(seconds) / np.size(results)
            print(
                f"{name}, {processes} processes: {each:.1f} ms a trial, mean result {np.mean(results):.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
