#!/usr/bin/env python3
"""Compares Myelin's rates, irregularity and correlations with NEST's, at full size and over several seeds.

NEST's figures are kept in peers/nest_activity/, because it takes minutes and 10 GB for each seed.
Exit status: 0 if all agree, 1 if not.
"""

import argparse
import hashlib
import json
import statistics
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from peers.activity import TICKS, Activity, activity
from peers.model_file import ModelFile
from program import HERE, Program, add_program_option, workload

MODELS = ["region", "brunel", "microcircuit"]
# Student's t for a few seeds has long tails, and there are 52 figures.
MOST_STANDARD_ERRORS = 5


@dataclass(frozen=True)
class Comparison:
    figure: str
    nest: list[float]
    myelin: list[float]

    @property
    def standard_errors(self) -> float:
        """How far apart the means are. Myelin's spread is capped, so that a wild run cannot excuse itself."""
        nest = statistics.variance(self.nest)
        myelin = min(statistics.variance(self.myelin), 4 * nest)
        variance = nest / len(self.nest) + max(nest, myelin) / len(self.myelin)
        return float((statistics.mean(self.myelin) - statistics.mean(self.nest)) / variance**0.5)

    @property
    def agrees(self) -> bool:
        return abs(self.standard_errors) < MOST_STANDARD_ERRORS

    def __str__(self) -> str:
        nest, myelin = (
            f"{statistics.mean(x):.4g} ± {statistics.stdev(x):.2g}" for x in (self.nest, self.myelin)
        )
        return (
            f"{self.figure:20} NEST {nest:22} Myelin {myelin:22} {self.standard_errors:+.1f} standard errors"
        )


def model_text(name: str) -> str:
    return workload(name) if name == "region" else (HERE.parent / "examples" / f"{name}.toml").read_text()


def fingerprint(model: ModelFile) -> str:
    return hashlib.sha256(json.dumps(model.tables, sort_keys=True).encode()).hexdigest()


def kept_figures(name: str) -> Path:
    return HERE / "peers" / "nest_activity" / f"{name}.json"


def renew_nest(name: str, seeds: range, threads: int) -> None:
    from peers.nest_network import NestNetwork

    model = ModelFile(model_text(name))
    runs = []
    for seed in seeds:
        network = NestNetwork(model, threads, seed)
        network.simulate(TICKS)
        steps, neurons = network.spikes()
        runs.append(activity(model, steps // model.steps, neurons))
        figures = {figure: [float(f"{run[figure]:.5g}") for run in runs] for figure in runs[0]}
        kept_figures(name).write_text(json.dumps({"model": fingerprint(model), **figures}, indent=1) + "\n")


def myelin_activity(myelin: Program, text: str, seed: int, threads: int) -> Activity:
    model = ModelFile(text)
    with tempfile.TemporaryDirectory(prefix="myelin-activity-") as folder:
        path, run, spikes = (Path(folder) / name for name in ("model.toml", "run", "spikes.csv"))
        path.write_text(text)
        options = ["--ticks", TICKS, "--seed", seed, "--threads", threads, "--pace", "off", "--copies", 1]
        myelin.output("run", path, "--out", run, *options)
        myelin.output("export", run, "spikes", "--output", spikes)
        columns = [("tick", "i8"), ("module", "S16"), ("population", "S16"), ("neuron", "i8")]
        rows = np.loadtxt(spikes, columns, delimiter=",", skiprows=1, usecols=range(len(columns)))
    for each in model.populations:
        own = (rows["module"] == each.module.encode()) & (rows["population"] == each.name.encode())
        rows["neuron"][own] += each.neurons.start
    return activity(model, rows["tick"], rows["neuron"])


def compare(myelin: Program, name: str, seeds: range, threads: int, text: str) -> list[Comparison]:
    """Runs `text` in Myelin, against what NEST gave for the model `name`."""
    nest = json.loads(kept_figures(name).read_text())
    if nest.pop("model") != fingerprint(ModelFile(model_text(name))):
        raise ValueError(f"{name} has changed: run compare_activity.py {name} --renew-nest")
    runs = [myelin_activity(myelin, text, seed, threads) for seed in seeds]
    return [Comparison(figure, values, [run[figure] for run in runs]) for figure, values in nest.items()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=MODELS)
    parser.add_argument("--seeds", type=int, default=5, choices=range(2, 101), metavar="N")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--renew-nest", action="store_true", help="only run NEST, and keep its figures")
    add_program_option(parser)
    options = parser.parse_args()
    name, seeds = options.model, range(1, options.seeds + 1)
    if options.renew_nest:
        renew_nest(name, seeds, options.threads)
        return
    comparisons = compare(options.myelin, name, seeds, options.threads, model_text(name))
    print(*comparisons, sep="\n")
    sys.exit(0 if all(each.agrees for each in comparisons) else 1)


if __name__ == "__main__":
    main()
