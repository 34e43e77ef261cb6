#!/usr/bin/env python3
"""Times myelin.trials on a sweep, on an evolution in closed loop, and on a brain of a fly's size."""

import argparse
import time
from collections.abc import Callable, Iterator
from typing import Any

import gymnasium
import myelin
import numpy as np

GRID = [(g, rate) for g in np.linspace(3, 8, 10) for rate in np.linspace(7000, 12_000, 10)]
CELL = {"tau_m": 20, "v_rest": 0, "v_reset": 10, "v_thresh": 20, "tau_refrac": 2}


def balanced(g: float, rate: float) -> myelin.Model:
    model = myelin.Model(seed=1)
    brain = model.module("brain")
    for name, size, weight in [("exc", 400, 0.1), ("inh", 100, -0.1 * g)]:
        cells = brain.population(name, size, "IF_curr_delta", params=CELL)
        model.project(cells, brain, myelin.fixed_indegree(size // 10), weight=weight, delay=2)
    model.poisson(brain, rate=rate, weight=0.1)
    return model


def sweep(**workers: Any) -> Iterator[float]:
    """Each trial's rate. 500 cells for a second, in 100 models."""
    for result in myelin.trials(None, 1000, variants=(balanced(*point) for point in GRID), **workers):
        yield len(result.spikes.tick) / 500


def evolution(**workers: Any) -> Iterator[float]:
    """Each candidate's steps of 20 ms with CartPole upright, in five generations of 24."""
    model = myelin.Model(seed=1)
    brain = model.module("brain", interventions={"deadline": 0, "delay": 0})
    senses = brain.population("senses", 160, "SpikeSourcePoisson", params={"rate": 0})
    cells = brain.population("cells", 20, "IF_curr_delta", params={"tau_m": 5})
    synapses = model.synapses(model.project(senses, cells, myelin.all_to_all(), weight=0.1, delay=1))
    model.poisson(cells, rate=3000, weight=0.8)
    model.sensor("state", senses, kind="rate", channels=8, deadline=0, delay=1)
    model.actuator("push", cells, channels=2, tau=5)
    gains = 300 * np.array([0.4, 0.5, 5, 1])

    def candidate(genes: Any) -> Callable[[myelin.Trial], int]:
        def episode(trial: myelin.Trial) -> int:
            trial.set_projection(0, 0, weights=genes[synapses.source // 20, synapses.target // 10])
            pole = gymnasium.make("CartPole-v1")
            state, fell = pole.reset(seed=trial.seed)[0], False
            while not fell and trial.tick() < 4000:
                rates = np.maximum(np.concatenate([state * gains, -state * gains]), 0)
                left, right = trial.step(20, {"state": rates})["push"]
                state, _, fell, *_ = pole.step(int(right > left))
            return trial.tick() // 20

        return episode

    random, mean = np.random.default_rng(0), np.zeros((8, 2))
    for generation in range(5):
        genes = mean + 0.4 * random.normal(size=(24, 8, 2))
        results = myelin.trials(model, 4000, seeds=[generation], variants=map(candidate, genes), **workers)
        fitness = [result.value for result in results]
        mean = genes[np.argsort(fitness)[-6:]].mean(axis=0)
        yield from fitness


def fly(**workers: Any) -> Iterator[float]:
    """Each trial's spikes. 138,000 cells with 15 million listed synapses, for a second, with 40 seeds."""
    size, count, random = 138_000, 15_000_000, np.random.default_rng(0)
    model = myelin.Model(seed=1)
    brain = model.module("brain")
    cells = brain.population("cells", size, "IF_curr_exp", params={"tau_refrac": 2})
    ends = random.integers(size, size=(2, count))
    model.project(
        cells, cells, myelin.listed(ends[0], ends[1], random.choice([0.05, -0.1], count, p=[0.7, 0.3]), 2)
    )
    model.poisson(cells[:400], rate=100, weight=3)
    for result in myelin.trials(model, 1000, seeds=range(40), **workers):
        yield len(result.spikes.tick)


def main() -> None:
    jobs = {job.__name__: job for job in (sweep, evolution, fly)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", nargs="+", choices=jobs, default=list(jobs))
    parser.add_argument("--threads", type=int, nargs="*", default=[1, 4])
    parser.add_argument("--processes", type=int, nargs="*", default=[4])
    options = parser.parse_args()
    workers = [(kind, count) for kind in ("threads", "processes") for count in getattr(options, kind)]
    for name in options.jobs:
        for kind, count in workers:
            began = time.perf_counter()
            figures, ends = zip(
                *((each, time.perf_counter() - began) for each in jobs[name](**{kind: count})), strict=True
            )
            print(
                f"{name}, {count} {kind}: {1000 * ends[-1] / len(ends):.1f} ms a trial in all, "
                f"the first after {ends[0]:.2f} s, mean result {np.mean(figures):.1f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
