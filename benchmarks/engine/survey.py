#!/usr/bin/env python3
"""Times the engine on one model for each cell, rule and kind of traffic.

Most are 200,000 Poisson sources at 4.75 Hz that drive 200,000 cells with background noise, so that
the number of synaptic events does not depend on what the cells do.
"""

import argparse
import json
import random
import re
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from pathlib import Path

NEURONS = 200_000
DRAWN = "cm = {normal = [1, 0.1]}, tau_m = {normal = [20, 2]}, v_thresh = {uniform = [-52, -48]}"
# Every projecting neuron at 50 times its usual rate, in every tick of the run.
BURST = '[[stimulus]]\nto = "cortex.out"\ncurrent = 1.4\n'


def projection(
    connect: str = "{fixed_outdegree = 1000}",
    weight: str = "{normal = [0.01, 0.001]}",
    delay: str = "{uniform = [1, 3]}",
    source: str = "m.sources",
    target: str = "m.cells",
) -> str:
    ends = f'from = "{source}"\nto = "{target}"'
    return f"[[projection]]\n{ends}\nconnect = {connect}\nweight = {weight}\ndelay = {delay}\n"


def driven(
    projections: str = projection(), cell: str = "IF_curr_exp", params: str = "", cells: int = NEURONS
) -> str:
    weight = {"IF_curr_exp": 0.02, "IF_curr_delta": 0.15, "Izhikevich": 0.7}.get(cell, 0.0004)
    if "cond" in cell:
        projections = projections.replace("0.01, 0.001", "0.0002, 0.00002")
    return f"""seed = 1
[[module]]
name = "m"
[[module.population]]
name = "sources"
size = {NEURONS}
cell = "SpikeSourcePoisson"
params = {{rate = 4.75}}
[[module.population]]
name = "cells"
size = {cells}
cell = "{cell}"
params = {{{params}}}
[[stimulus]]
to = "m"
poisson = {{rate = 4660, weight = {weight}}}
{projections}"""


def workload(*arguments: str, maker: str = "make_model.py") -> str:
    script = Path(__file__).parent.parent / maker
    return subprocess.check_output([sys.executable, script, *arguments], text=True)


def pair(tight: bool) -> str:
    """Two regions whose projecting neurons drive each other, after 2 ms in all or one of 15 projections."""
    seed, region = workload("region").split("\n", 1)
    tract = r'(out\[\d+:\d+\]"\nto = )"cortex"(\n.*\n.*\ndelay = )\d+'
    region = re.sub(tract, r'\1"other"\g<2>2', region, count=0 if tight else 1)
    region = re.sub(tract, lambda found: found[0].replace('"cortex"', '"other"'), region)
    return seed + "".join(region.replace("cortex", a).replace("other", b) for a, b in ("ab", "ba"))


def uneven() -> str:
    """Nearly all cells have a few inputs, and nearly all synapses end on the last few."""
    return driven(
        projection("{fixed_indegree = 4}", source="m.sources[0:20000]", target="m.cells[0:600000]")
        + projection("{fixed_total = 30_000_000}", target="m.cells[600000:620000]")
        + projection("{probability = 0.35}", "0.0001", "{uniform = [1, 6]}", target="m.cells[620000:622000]"),
        cells=622_000,
    )


def largest(brain: str, prefix: str, rate: float) -> str:
    """One module of an uneven brain. Poisson sources at `rate` stand in for what projects to it."""
    text = workload(brain, "--scale", "1", maker="make_anatomy.py")
    modules = [module for module in tomllib.loads(text)["module"] if module["name"].startswith(prefix)]
    name = max(modules, key=lambda module: sum(cells["size"] for cells in module["population"]))["name"]
    kept, inside, outside = ["seed = 1"], False, 0
    for table in text.split("\n\n"):
        inside = f'"{name}"' in table if table.startswith("[[module]]") else inside
        if (table.startswith("[[module") and inside) or re.search(rf'\nto = "{name}[."]', table):
            kept.append(table)
            if tract := re.search(r'from = ".*\[(\d+):(\d+)\]"', table):
                first, outside = outside, outside + int(tract[2]) - int(tract[1])
                kept[-1] = table.replace(tract[0], f'from = "rest.sources[{first}:{outside}]"')
    return "\n\n".join(kept) + (
        '\n[[module]]\nname = "rest"\n[[module.population]]\nname = "sources"\n'
        f'size = {outside}\ncell = "SpikeSourcePoisson"\nparams = {{rate = {rate}}}\n'
    )


def fan_out(count: int, delay: str = "{uniform = [1, 3]}") -> str:
    sources = min(NEURONS, NEURONS * 1000 // count)
    return driven(projection(f"{{fixed_outdegree = {count}}}", delay=delay, source=f"m.sources[0:{sources}]"))


def small_projections() -> str:
    def one(index: int) -> str:
        source, target = index * 400, index * 7919 % (NEURONS - 2000)
        return projection(
            source=f"m.sources[{source}:{source + 400}]", target=f"m.cells[{target}:{target + 2000}]"
        )

    return driven("".join(one(index) for index in range(500)))


def from_file(folder: Path) -> str:
    rng = random.Random(1)
    with (folder / "synapses.csv").open("w") as file:
        file.write("source,target,weight,delay\n")
        for row in range(10_000_000):
            file.write(
                f"{row // 50},{rng.randrange(NEURONS)},{rng.lognormvariate(-5, 1):.5g},{rng.randint(1, 20)}\n"
            )
    return driven('[[projection]]\nfrom = "m.sources"\nto = "m.cells"\nconnect = {file = "synapses.csv"}\n')


def models(folder: Path) -> dict[str, Callable[[], str]]:
    return {
        "region": lambda: workload("region"),
        "burst": lambda: workload("region") + BURST,
        "silence": lambda: workload("region").replace("rate = 4660.0", "rate = 0"),
        "40 modules of 2,000": lambda: workload("lab", "--neurons", "2000"),
        "IF_curr_exp": driven,
        "IF_curr_delta": lambda: driven(cell="IF_curr_delta"),
        "Izhikevich": lambda: driven(cell="Izhikevich"),
        "IF_curr_alpha": lambda: driven(cell="IF_curr_alpha"),
        "IF_cond_exp": lambda: driven(cell="IF_cond_exp"),
        "IF_cond_alpha": lambda: driven(cell="IF_cond_alpha"),
        "EIF_cond_exp_isfa_ista": lambda: driven(cell="EIF_cond_exp_isfa_ista"),
        "drawn parameters": lambda: driven(params=DRAWN),
        "constant weights": lambda: driven(projection(weight="0.01")),
        "lognormal weights": lambda: driven(projection(weight="{lognormal = [0.01, 0.01]}")),
        "delays 1-20": lambda: fan_out(1000, "{uniform = [1, 20]}"),
        "delays 1-255": lambda: fan_out(1000, "{uniform = [1, 255]}"),
        "fan-out 1": lambda: fan_out(1),
        "fan-out 100": lambda: fan_out(100),
        "fan-out 100, delays 1-20": lambda: fan_out(100, "{uniform = [1, 20]}"),
        "fan-out 100,000": lambda: fan_out(100_000),
        "500 projections": small_projections,
        "fixed_total": lambda: driven(projection("{fixed_total = 200_000_000}")),
        "fixed_indegree": lambda: driven(projection("{fixed_indegree = 1000}")),
        "fixed_indegree, delays 1-20": lambda: driven(
            projection("{fixed_indegree = 1000}", delay="{uniform = [1, 20]}")
        ),
        "probability": lambda: driven(projection("{probability = 0.005}")),
        "all_to_all": lambda: driven(projection('"all_to_all"', source="m.sources[0:1000]")),
        "one_to_one": lambda: driven(projection('"one_to_one"')),
        "80,000 inputs each": lambda: driven(projection("{probability = 0.4}", "0.0001"), cells=2000),
        "one band": lambda: driven(cells=16_000),
        "one band, queued": lambda: driven(
            projection("{fixed_outdegree = 250}", delay="{uniform = [1, 200]}"), cells=16_000
        ),
        "uneven": uneven,
        "1.5 million": lambda: driven(projection("{fixed_outdegree = 3000}"), cells=1_500_000),
        "cortical area": lambda: largest("cerebellar", "association", 3),
        "striatum": lambda: largest("mammal", "putamen", 3),
        "cerebellar zone": lambda: largest("cerebellar", "zone", 8),
        "sleeping area": lambda: largest("sleep", "frontal", 3),
        "pair": lambda: pair(tight=False),
        "tight pair": lambda: pair(tight=True),
        "file of 10 million": lambda: from_file(folder),
    }


def real_run(myelin: str, model: Path, threads: int) -> tuple[float, float]:
    """Milliseconds for a tick, and of all threads' time in it."""
    with tempfile.TemporaryDirectory(dir=model.parent) as run:
        options = f"--ticks 2000 --pace off --copies 1 --split off --stay --threads {threads}"
        subprocess.run(
            [myelin, "run", model, "--out", run, *options.split()], check=True, capture_output=True
        )
        report = json.loads(subprocess.check_output([myelin, "report", run, "--json"]))
    return 1000 * report["wall_s"] / report["ticks"], report["hop_thread_time_ms"]["slowest"]


def scaling(myelin: str, model: Path, threads: int) -> str:
    turns = [(*real_run(myelin, model, 1), *real_run(myelin, model, threads)) for _ in range(3)]
    alone, thread_alone, together, thread_together = (
        statistics.median(column) for column in zip(*turns, strict=True)
    )
    return (
        f"{alone:.3f} ms on one thread; on {threads}, {alone / together:.1f} times as fast "
        f"in {thread_together / thread_alone:.2f} times the thread time\n"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the program.")
    parser.add_argument("program", help="engine_bench, or myelin with --scaling")
    parser.add_argument(
        "--scaling", type=int, metavar="THREADS", help="compare real runs on one thread and on so many"
    )
    parser.add_argument("--only", nargs="*", help="names of models; default: all")
    args, options = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as folder:
        model = Path(folder) / "model.toml"
        for name, write in models(Path(folder)).items():
            if args.only and name not in args.only:
                continue
            model.write_text(write())
            length = ["--warm-up", "64", "--ticks", "96"] if name == "burst" else []
            if args.scaling:
                figures = scaling(args.program, model, args.scaling)
            else:
                figures = subprocess.check_output([args.program, model, *options, *length], text=True)
            print(f"{name:28} {figures}", end="", flush=True)


if __name__ == "__main__":
    main()
