"""Times a PyNN script that sets a rate, runs 20 ms and counts spikes. Usage: pynn_loop.py BACKEND CELLS"""

import sys
import time
from collections.abc import Callable
from importlib import import_module

import numpy as np

TURNS = 200


def milliseconds(call: Callable[[], object]) -> float:
    began = time.perf_counter()
    call()
    return 1000 * (time.perf_counter() - began)


def main(backend: str, size: int) -> None:
    sim = import_module(f"pyNN.{backend}")
    sim.setup(timestep=1.0, spike_precision="on_grid")
    sources = sim.Population(100, sim.SpikeSourcePoisson(rate=20))
    cells = sim.Population(size, sim.IF_curr_exp())
    sim.Projection(sources, cells, sim.FixedProbabilityConnector(0.2), sim.StaticSynapse(weight=0.2, delay=1))
    cells.record("spikes")
    rates = np.random.default_rng()

    def turn() -> None:
        sources.set(rate=rates.uniform(20, 80))
        sim.run(20)
        cells.get_spike_counts()

    first = milliseconds(turn)
    first_read = milliseconds(cells.get_data)
    median, worst = np.percentile([milliseconds(turn) for _ in range(TURNS)], [50, 99])
    rate = cells.mean_spike_count() * 1000 / sim.get_current_time()
    long_run = milliseconds(lambda: sim.run(5000))
    print(
        f"{backend}, {size} cells at {rate:.0f} Hz, ms: first turn {first:.0f}, get_data {first_read:.0f}, "
        f"turn {median:.1f} (p99 {worst:.1f}), run(5000) {long_run:.0f}, end {milliseconds(sim.end):.0f}"
    )


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
