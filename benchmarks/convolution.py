#!/usr/bin/env python3
"""Times eight maps of 7 x 7 behind a camera of 640 x 480 with two polarities: the start, and a tick."""

import argparse
import tempfile
import time

import myelin
import numpy as np

PIXELS, MAPS = (2, 480, 640), (8, 474, 634)


def brain(events_a_second: float) -> myelin.Model:
    model, pixels = myelin.Model(), int(np.prod(PIXELS))
    rate = {"rate": events_a_second / pixels}
    eye = model.module("eye").population(
        "events", pixels, "SpikeSourcePoisson", shape=PIXELS, params=rate, record=False
    )
    v1 = model.module("v1").population("maps", int(np.prod(MAPS)), "IF_curr_delta", shape=MAPS)
    model.project(
        eye, v1, myelin.convolution(np.random.default_rng(0).normal(0, 0.05, (8, 2, 7, 7))), delay=2
    )
    return model


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--millions", type=float, nargs="+", default=[0, 3, 30], help="of events a second")
    parser.add_argument("--threads", type=int, nargs="*", default=[12], help="of a node, for whole runs")
    options = parser.parse_args()
    for millions in options.millions:
        trial = myelin.trials(brain(1e6 * millions), 310, threads=1)
        trial.step(10)
        began = time.perf_counter()
        trial.step(300)
        print(
            f"{millions:g} million, one thread: {(time.perf_counter() - began) / 0.3:.2f} ms a tick",
            flush=True,
        )
        for threads in options.threads:
            with tempfile.TemporaryDirectory() as folder:
                began = time.perf_counter()
                job = myelin.start(
                    brain(1e6 * millions),
                    f"{folder}/run",
                    2000,
                    pace=False,
                    copies=1,
                    threads=threads,
                    split="off",
                )
                with job, job.connect() as run:
                    run.wait_until_running()
                    start = time.perf_counter() - began
                    job.wait()
                    tick_ms = run.report()["wall_s"] / 2
                print(f"  {threads} threads: {tick_ms:.2f} ms a tick, after a start of {start:.1f} s")


if __name__ == "__main__":
    main()
