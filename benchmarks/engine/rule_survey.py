#!/usr/bin/env python3
"""Times the engine under each rule of plasticity, on projections of several shapes, in ns for each event.

Poisson sources reach cells whose rate is set by background noise, so it is the same under every rule.
"""

import argparse
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))
from make_model import OWN_RULES, RULES


@dataclass(frozen=True)
class Shape:
    sources: int
    cells: int
    fan_out: int
    longest_delay: int
    source_hz: float = 5
    noise_hz: float = 5800  # at which cells fire at about 5 Hz


SHAPES = {
    "dense": Shape(20_000, 30_000, 700, 2),
    "sparse": Shape(100_000, 100_000, 100, 20),
    "converging": Shape(100_000, 300, 100, 1),
    "fast-cells": Shape(20_000, 30_000, 500, 2, noise_hz=9000),
    "slow-sources": Shape(100_000, 30_000, 300, 2, source_hz=0.5),
    "fast-sources": Shape(2_000, 30_000, 700, 2, source_hz=80),
}


def model(shape: Shape, rule: str) -> str:
    own = ""
    if rule in OWN_RULES:
        own = '[[synapse]]\nname = "{}"\nequations = "{}"\non_pre = "{}"\non_post = "{}"'.format(
            rule, *OWN_RULES[rule]
        )
    plasticity = RULES[rule].replace("MODULE.out", "m.sources").replace("MODULE_olive", "m.olive")
    return f"""seed = 5
{own}
[[module]]
name = "m"
[[module.population]]
name = "sources"
size = {shape.sources}
cell = "SpikeSourcePoisson"
params = {{ rate = {shape.source_hz} }}
[[module.population]]
name = "olive"
size = 100
cell = "SpikeSourcePoisson"
params = {{ rate = 1 }}
[[module.population]]
name = "cells"
size = {shape.cells}
cell = "IF_curr_exp"
params = {{ cm = 25000, tau_syn_E = 2 }}
[[stimulus]]
to = "m.cells"
poisson = {{ rate = {shape.noise_hz}, weight = 1500 }}
[[projection]]
from = "m.sources"
to = "m.cells"
connect = {{ fixed_outdegree = {shape.fan_out} }}
weight = 0.02
delay = {{ uniform = [1, {shape.longest_delay}] }}
plasticity = {{ {plasticity.replace("channels = 1000", "channels = 100")} }}
"""


def event_ns(bench: str, text: str) -> float:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(text)
        file.flush()
        line = subprocess.check_output([bench, file.name, "--warm-up", "700", "--ticks", "500"], text=True)
    return float(re.findall(r"(\S+) ns/event", line)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bench", help="the engine_bench program")
    parser.add_argument("--rules", nargs="+", choices=RULES, default=list(RULES))
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    options = parser.parse_args()
    print(f"{'':15}", *(f"{name:>12}" for name in options.shapes))
    with ThreadPoolExecutor(options.jobs) as pool:
        rows = {
            rule: [pool.submit(event_ns, options.bench, model(SHAPES[name], rule)) for name in options.shapes]
            for rule in options.rules
        }
        for rule, row in rows.items():
            print(f"{rule:15}", *(f"{cell.result():12.1f}" for cell in row), flush=True)


if __name__ == "__main__":
    main()
