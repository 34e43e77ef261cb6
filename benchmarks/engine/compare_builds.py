#!/usr/bin/env python3
"""Times two builds in turn on a broad survey, and names the models that the second has made slower.

Each folder has `engine_bench` and `myelin`. The groups are:

engine  the engine alone on one thread: survey.py's models, and others at odd sizes and fine steps
rules   the same under each rule of plasticity
runs    whole runs of the program, from its start to its end, on one thread and on several
"""

import argparse
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))
from make_model import OWN_RULES, RULES
from own_cells import as_equations, hodgkin_huxley
from timed_runs import measure

from engine import rule_survey, survey

EXAMPLES = Path(__file__).parents[2] / "examples"
TOLERANCE = 1.05
BUILT_IN = ["IF_curr_exp", "IF_curr_alpha", "IF_curr_delta", "Izhikevich", "IF_cond_exp", "IF_cond_alpha"]


@dataclass(frozen=True)
class Case:
    name: str
    text: Callable[[], str]
    ticks: int = 1200
    warm_up: int = 100
    threads: int = 0  # of a whole run

    def bench(self, build: Path, model: Path, ticks: int) -> list[str]:
        return [str(build / "engine_bench"), str(model), f"--ticks={ticks}", f"--warm-up={self.warm_up}"]


def sized(cells: int, fan_out: int, cell: str = "IF_curr_exp", step: float = 1, **more: str) -> str:
    """As many sources as cells."""
    text = survey.driven(survey.projection(f"{{fixed_outdegree = {fan_out}}}", **more), cell, cells=cells)
    return f"step = {step}\n" + text.replace(f"size = {survey.NEURONS}\n", f"size = {cells}\n")


def alone(cells: int, cell: str, step: float) -> str:
    """With their noise, but no synapses and a single source."""
    text = survey.driven("", cell, cells=cells)
    return f"step = {step}\n" + text.replace(f"size = {survey.NEURONS}\n", "size = 1\n")


def connected(rule: str) -> str:
    return sized(21_000, 1, step=0.1).replace("{fixed_outdegree = 1}", rule)


def library(cell: str, receptor: str, weight: float) -> str:
    text = sized(20_000, 300, cell, 0.1, weight=f'{weight}\nreceptor = "{receptor}"')
    return re.sub(
        "poisson = .*", f'poisson = {{rate = 500, weight = {weight}}}\nreceptor = "{receptor}"', text
    )


def example(name: str) -> str:
    return (EXAMPLES / f"{name}.toml").read_text()


def engine_cases(folder: Path) -> Iterator[Case]:
    for name, text in survey.models(folder).items():
        is_heavy = name in ("burst", "1.5 million", "cerebellar zone")
        yield Case(name, text, 128 if is_heavy else 1200, 64 if is_heavy else 100)
    for cells, fan_out in [(90, 9), (1100, 70), (5300, 480), (37_000, 310), (83_000, 2100), (610_000, 170)]:
        for step in (1, 0.1):
            ticks = min(200_000, max(128, int(step * 2e8 / cells)))
            yield Case(f"{cells} x {fan_out} at {step}", partial(sized, cells, fan_out, step=step), ticks, 32)
    for cell in [*BUILT_IN, "EIF_cond_exp_isfa_ista"]:
        yield Case(f"{cell} at 0.1", partial(sized, 47_000, 600, cell, 0.1), 1000)
        yield Case(f"{cell} alone at 0.25", partial(alone, 130_000, cell, 0.25), 1500)
    for weight in ("0.01", "{uniform = [0, 0.02]}", "{normal = [0.01, 0.008]}", "{lognormal = [0.01, 0.01]}"):
        yield Case(f"{weight} at 0.1", partial(sized, 33_000, 3000, step=0.1, weight=weight), 1000)
    for delay in ("0.1", "1.5", "{uniform = [0.1, 20]}", "{normal = [2, 1]}"):
        yield Case(f"delay {delay} at 0.1", partial(sized, 70_000, 1500, step=0.1, delay=delay), 500)
    for rule in ("{fixed_indegree = 700}", "{probability = 0.03}", '"one_to_one"'):
        yield Case(f"{rule} at 0.1", partial(connected, rule), 3000)
    yield Case("region as equations", lambda: as_equations(survey.workload("region")))
    yield Case("Hodgkin-Huxley", partial(hodgkin_huxley, 4000))
    for cell, receptor, size in [
        ("IF_cond_ampa_nmda_gaba", "ampa", 0.002),
        ("GLIF", "syn1", 20),
        ("E-GLIF", "syn1", 1),
    ]:
        yield Case(cell, partial(library, cell, receptor, size), 400)
    yield Case("brunel", partial(example, "brunel"), 2000)
    yield Case("microcircuit", partial(example, "microcircuit"), 300)


def rule_cases(_folder: Path) -> Iterator[Case]:
    shapes = list(rule_survey.SHAPES.items())
    # Earlier releases have no rules of equations.
    for index, rule in enumerate(rule for rule in RULES if rule not in OWN_RULES):
        for name, shape in (shapes[index % len(shapes)], shapes[(index + 3) % len(shapes)]):
            yield Case(f"{rule}, {name}", partial(rule_survey.model, shape, rule), 1200, 300)


def run_cases(_folder: Path) -> Iterator[Case]:
    yield Case("run of 90 cells", partial(sized, 90, 9), 20_000, threads=1)
    yield Case("run of 100 ticks", partial(sized, 1100, 70), 100, threads=1)
    yield Case("run of brunel", partial(example, "brunel"), 4000, threads=2)
    yield Case("run of lab x 1000", partial(survey.workload, "lab", "--neurons", "1000"), 2000, threads=3)
    yield Case("run of region on 7", partial(survey.workload, "region"), 4000, threads=7)
    yield Case("run of 83,000 on 3", partial(sized, 83_000, 2100), 2000, threads=3)
    yield Case("run of 5300 at 0.1 on 2", partial(sized, 5300, 480, step=0.1), 5000, threads=2)
    yield Case("run of 610,000 at 0.1 on 7", partial(sized, 610_000, 170, step=0.1), 400, threads=7)


GROUPS = {"engine": engine_cases, "rules": rule_cases, "runs": run_cases}


def in_turn(builds: list[Path], case: Case, model: Path) -> list[float]:
    """Wall seconds: of a whole run, or of the engine's timed ticks."""

    def seconds(build: Path) -> float:
        if not case.threads:
            line = subprocess.check_output(case.bench(build, model, case.ticks), text=True)
            return float(line.split()[0]) * case.ticks / 1000
        with tempfile.TemporaryDirectory(dir=model.parent) as run:
            options = f"--out {run} --ticks {case.ticks} --threads {case.threads} --pace off --copies 1"
            return measure([str(build / "myelin"), "run", str(model), *options.split()]).seconds

    return [seconds(build) for build in builds]


def together(builds: list[Path], case: Case, model: Path) -> list[float]:
    """Processor seconds of the timed ticks. The programs share a core, and so meet the same neighbours."""
    pinned = ["taskset", "-c", str(random.choice(list(os.sched_getaffinity(0))))]

    def seconds(ticks: int) -> list[float]:
        commands = [pinned + case.bench(build, model, ticks) for build in builds]
        with ThreadPoolExecutor() as pool:
            return [cost.cpu_seconds for cost in pool.map(measure, commands)]

    return [whole - start for whole, start in zip(seconds(case.ticks), seconds(1), strict=True)]


def compare(options: argparse.Namespace, folder: Path, case: Case) -> float:
    timed = together if options.together and not case.threads else in_turn
    with tempfile.NamedTemporaryFile("w", suffix=".toml", dir=folder) as model:
        model.write(case.text())
        model.flush()
        turns = [timed([options.old, options.new], case, Path(model.name)) for _ in range(options.turns)]
    old, new = (statistics.median(times) for times in zip(*turns, strict=True))
    ratios = [after / before for before, after in turns]
    ratio = statistics.median(ratios)
    print(
        f"{case.name:40} {old:7.3f} {new:7.3f} {ratio:5.2f} ({min(ratios):.2f}-{max(ratios):.2f})", flush=True
    )
    return ratio


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("--groups", nargs="+", choices=GROUPS, default=list(GROUPS))
    parser.add_argument("--only", default="", metavar="PATTERN", help="of the models' names")
    parser.add_argument("--turns", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=1, help="models at once, except in whole runs")
    parser.add_argument("--together", action="store_true", help="on a busy machine: both at once on one core")
    options = parser.parse_args()
    ratios: dict[str, float] = {}
    with tempfile.TemporaryDirectory() as folder:
        for group in options.groups:
            cases = [case for case in GROUPS[group](Path(folder)) if re.search(options.only, case.name)]
            with ThreadPoolExecutor(1 if group == "runs" else options.jobs) as pool:
                found = pool.map(partial(compare, options, Path(folder)), cases)
                ratios |= zip((case.name for case in cases), found, strict=True)
    slower = [f"{name} {ratio:.2f}" for name, ratio in ratios.items() if ratio > TOLERANCE]
    print(
        f"{len(ratios)} models, median {statistics.median(ratios.values()):.2f}; slower:",
        "; ".join(slower) or "none",
    )


if __name__ == "__main__":
    main()
