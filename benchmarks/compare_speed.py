#!/usr/bin/env python3
"""Times `region` in Myelin, NEST and Brian2, one after another. Needs peers/requirements.txt.

All record every spike, and building the network is not counted. The peers' times leave out a warm-up.
"""

import argparse
import re
import statistics
import subprocess
from pathlib import Path

from peers.model_file import ModelFile
from program import add_program_option, machine, workload
from timed_runs import timed_run

MYELIN_TICKS = 5000
WARM_UP_TICKS = 200
PEER_TICKS = 300


def show(name: str, threads: int, seconds: list[float], rate_hz: float) -> None:
    median = statistics.median(seconds)
    print(
        f"{name:10} {threads:2} threads {median:7.3f} s a simulated second "
        f"({min(seconds):.3f}-{max(seconds):.3f}), {median * threads:7.3f} core-s, {rate_hz:.2f} Hz",
        flush=True,
    )


def time_yardstick(program: Path) -> tuple[float, float]:
    output = subprocess.check_output([program.resolve()], text=True)
    rate_hz, seconds = map(float, re.findall(r"[0-9.]+", output)[:2])
    return seconds, rate_hz


def show_myelin(options: argparse.Namespace, text: str, neurons: int) -> None:
    """The yardstick, each number of threads and each instruction set take turns."""
    times: dict[tuple[str, int], list[tuple[float, float]]] = {}
    for _ in range(options.repeats):
        if options.yardstick:
            times.setdefault(("yardstick", 1), []).append(time_yardstick(options.yardstick))
        for threads, isa in [(each, "") for each in options.threads] + [(1, each) for each in options.isa]:
            with timed_run(options.myelin, text, MYELIN_TICKS, threads, isa=isa) as run:
                figures = run.per_simulated_second("wall_s"), run.per_simulated_second("spikes") / neurons
                times.setdefault((isa or "Myelin", threads), []).append(figures)
    for (name, threads), runs in times.items():
        show(name, threads, [seconds for seconds, _ in runs], runs[0][1])
        if options.yardstick and name != "yardstick":
            ratios = [run[0] / beside[0] for run, beside in zip(runs, times["yardstick", 1], strict=True)]
            print(f"  {statistics.median(ratios):.2f} of the yardstick ({min(ratios):.2f}-{max(ratios):.2f})")


def show_nest(model: ModelFile, threads: int, repeats: int) -> None:
    from peers.nest_network import NestNetwork

    network = NestNetwork(model, threads)
    network.simulate(WARM_UP_TICKS)
    ticks = PEER_TICKS // repeats
    seconds = [network.simulate(ticks) * 1000 / ticks for _ in range(repeats)]
    spikes = int((network.spikes()[0] >= WARM_UP_TICKS).sum())
    show("NEST", threads, seconds, spikes * 1000 / (ticks * repeats) / model.size)


def show_brian(model: ModelFile, threads: int) -> None:
    from peers.brian_network import time_brian

    seconds, spikes = time_brian(model, threads, WARM_UP_TICKS, PEER_TICKS)
    show("Brian2", threads, [seconds * 1000 / PEER_TICKS], spikes * 1000 / PEER_TICKS / model.size)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--neurons", type=int, default=200_000)
    parser.add_argument("--plastic", action="store_true", help="with STDP, as make_model.py has it")
    rules = ["multiplicative", "additive", "own-additive", "own-triplet"]
    parser.add_argument(
        "--rule", choices=rules, default=rules[0], help="give --nest no value with an own one"
    )
    parser.add_argument("--repeats", type=int, default=3, choices=range(1, 101), metavar="N")
    for name, default in [("threads", [1, 4]), ("nest", [4, 32]), ("brian", [1, 16])]:
        parser.add_argument(f"--{name}", type=int, nargs="*", default=default, metavar="THREADS")
    parser.add_argument(
        "--isa", nargs="*", default=[], help="values of MYELIN_ISA to time too, on one thread"
    )
    parser.add_argument("--yardstick", type=Path, help="a program that prints its Hz, then its seconds")
    add_program_option(parser)
    options = parser.parse_args()
    text = workload("region", options.neurons, plastic=options.plastic, rule=options.rule)
    model = ModelFile(text)
    print(machine())
    show_myelin(options, text, model.size)
    for threads in options.brian:
        show_brian(model, threads)
    for threads in options.nest:
        show_nest(model, threads, options.repeats)


if __name__ == "__main__":
    main()
