"""Times alpha cells, the gaussian rule, listed synapses and forks at three sizes, in wall seconds.

PYTHONPATH=build/python .venv/bin/python benchmarks/experiments.py [cells] [gaussian] [lists] [forks]
"""

import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import chdir
from functools import partial
from importlib import import_module

import myelin
import numpy as np


def timed(label: str, call: Callable[..., object], *arguments: object, **options: object) -> None:
    began = time.monotonic()
    call(*arguments, **options)
    print(f"  {label} {time.monotonic() - began:.2f}", end="", flush=True)


def command(*words: object) -> None:
    subprocess.run([myelin.PROGRAM, *map(str, words)], check=True, capture_output=True)


def run_each_way(model: myelin.Model, name: str, ticks: int) -> None:
    file = model.save(f"{name}.toml")
    myelin.check(file)  # so that the trial of its costs is in neither figure
    timed(f"{name}: file", command, "run", file, "--out", f"{name}-file", "--ticks", ticks, "--pace", "off")
    timed("Python", myelin.run, model, f"{name}-python", ticks, pace=False)


def pynn_script(simulator: str, cell: str, size: int) -> None:
    sim = import_module(simulator)
    sim.setup(timestep=1.0)
    cells = sim.Population(size, getattr(sim, cell)(i_offset=0.8, tau_syn_E=2, tau_syn_I=2))
    synapse = sim.StaticSynapse(weight=1e-4, delay=2)
    sim.Projection(cells, cells, sim.FixedNumberPreConnector(20, with_replacement=True), synapse)
    cells[:100].record("spikes")
    sim.run(1000)
    cells.get_data()
    sim.end()


def cells(size: int) -> None:
    for cell in ["IF_curr_exp", "IF_curr_alpha", "IF_cond_exp", "IF_cond_alpha"]:
        model = myelin.Model()
        params = {"i_offset": 0.8, "tau_syn_E": 2, "tau_syn_I": 2}
        group = model.module("m").population("cells", size, cell, params=params)
        model.project(group, group, myelin.fixed_indegree(20), weight=1e-4, delay=2)
        run_each_way(model, cell, 1000)
        for simulator in ["myelin.pynn", "pyNN.nest"] if "alpha" in cell else []:
            import_module(simulator)
            timed(simulator, pynn_script, simulator, cell, size)
        print()


def sheets(side: int, rule: myelin.rules.Rule) -> myelin.Model:
    model = myelin.Model()
    size, shape = side * side, (side, side)
    on = model.module("retina").population("on", size, "SpikeSourcePoisson", params={"rate": 10}, shape=shape)
    relay = model.module("lgn").population("relay", size, "IF_cond_alpha", shape=shape)
    model.project(on, relay, rule, weight=0.02, delay=4)
    return model


def gaussian(side: int) -> None:
    run_each_way(sheets(side, myelin.gaussian(0.02, 50)), "gaussian", 1000)
    run_each_way(sheets(side, myelin.fixed_indegree(50)), "fixed_indegree", 1000)


def lists(rows: int) -> None:
    rng = np.random.default_rng(1)
    model = myelin.Model()
    group = model.module("m").population("cells", 20_000, "IF_curr_exp")
    columns = [
        *rng.integers(0, len(group), (2, rows)),
        rng.normal(0.1, 0.01, rows),
        rng.integers(1, 20, rows),
    ]
    model.project(group, group, myelin.listed(*columns))
    timed("save", model.save, "saved.toml")
    run_each_way(model, "listed", 100)


def forks(side: int) -> None:
    model = sheets(side, myelin.gaussian(0.02, 50))
    myelin.check(model)
    timed("20 s of it", myelin.run, model, "parent", 20_000, pace=False, snapshot_at=2000)
    fork = partial(myelin.fork, "parent", pace=False, seed=1)
    timed("and 100 ticks from: a snapshot", fork, "snapshot", 2000, 2100)
    timed("the end", fork, "end", 20_000, 20_100)
    timed("by command", command, "fork", "parent", "--at=20000", "--ticks=20100", "--out=by", "--pace=off")
    timed("4 s after a snapshot", fork, "between", 6000, 6100)
    timed("a resume", myelin.resume, "parent", 20_100)


SIZES = {
    cells: [1000, 10_000, 100_000],
    gaussian: [32, 128, 405],
    lists: [100_000, 1_000_000, 10_000_000],
    forks: [32, 128, 405],
}

if __name__ == "__main__":
    for benchmark, sizes in SIZES.items():
        for size in sizes if benchmark.__name__ in (sys.argv[1:] or [benchmark.__name__]) else []:
            print(f"\n{benchmark.__name__} {size}:")
            with tempfile.TemporaryDirectory() as folder, chdir(folder):
                benchmark(size)
    print()
