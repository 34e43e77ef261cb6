#!/usr/bin/env python3
"""Measures unpaced runs with one computing copy and saving on, and the commands that read them.

region    threads, instruction sets, a burst, memory, start-up and the record's size
lab       8 million neurons on all cores, and a reader on two
models    every cell, rule and kind of traffic, on one thread
commands  each command at a small, the usual and ten times the usual size
"""

import argparse
import os
import tempfile
from pathlib import Path

from program import Program, add_program_option, machine, workload
from timed_runs import TimedRun, measure, timed_run

from engine import survey


def show(name: str, run: TimedRun) -> None:
    seconds, cores = (run.per_simulated_second(figure) for figure in ("wall_s", "cpu_s"))
    print(
        f"{name:28} {seconds:.3f} s/s {cores:.2f} core-s {run.event_ns:.2f} ns "
        f"{run.cost.peak_mb:.0f} MB {run.report['startup_s']:.2f} s",
        flush=True,
    )


def show_record_size(run: TimedRun) -> None:
    """Of one of the two copies."""
    for part in ("record", "module-log"):
        size = sum(
            file.stat().st_size for file in run.folder.glob(f"nodes/*/*/{part}/**/*") if file.is_file()
        )
        print(
            f"{part} after {run.report['ticks']} ticks: {size / 2 / run.report['spikes']:.2f} bytes a spike"
        )


def region(myelin: Program, options: argparse.Namespace) -> None:
    text = workload("region")
    cases = {
        **{f"{threads} threads": (text, 3000, threads, "") for threads in (1, 2, 4, 8)},
        **{f"at most {isa}": (text, 3000, 1, isa) for isa in ("avx2-vaes", "avx2")},
        "burst": (text + survey.BURST, 200, 1, ""),
    }
    for name, (model, ticks, threads, isa) in cases.items():
        with timed_run(myelin, model, ticks, threads, isa=isa) as run:
            show(name, run)
    with timed_run(myelin, text, 30_000, 4) as run:
        show_record_size(run)


def lab(myelin: Program, options: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    for nodes in options.nodes:
        threads = -(-len(cores) // nodes)
        with timed_run(myelin, workload("lab"), 5000, threads, nodes) as run:
            show(f"lab, {nodes} nodes of {threads} threads", run)
            on_two_cores = ["taskset", "-c", ",".join(map(str, cores[:2]))]
            seconds = measure(on_two_cores + myelin.command("digest", run.folder)).seconds
            fired, read = run.per_simulated_second("spikes") / 1e6, run.report["spikes"] / seconds / 1e6
            print(f"  {fired:.1f} million spikes a simulated second; a reader decodes {read:.0f} a second")


def uneven_modules() -> str:
    """One full region beside 40 of 1,000 neurons."""
    return workload("region") + workload("lab", 1000).removeprefix("seed = 1")


def busy_neurons() -> str:
    """A hundred neurons at 500 Hz make all the traffic."""
    busy = survey.projection("{fixed_outdegree = 20_000}", source="busy")
    population = 'name = "few"\nsize = 100\ncell = "SpikeSourcePoisson"\nparams = {rate = 500}\n'
    return survey.driven(f'[[module]]\nname = "busy"\n[[module.population]]\n{population}{busy}')


def models(myelin: Program, options: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as folder:
        writers = survey.models(Path(folder)) | {
            "uneven modules": uneven_modules,
            "busy neurons": busy_neurons,
        }
        del writers["burst"]
        for name, write in writers.items():
            text = write().replace('"synapses.csv"', f'"{folder}/synapses.csv"')
            with timed_run(myelin, text, 1000) as run:
                show(name, run)


def commands(myelin: Program, options: argparse.Namespace) -> None:
    threads = max(1, len(os.sched_getaffinity(0)) // 4)
    for neurons, ticks in [(1000, 1000), (2000, 10_000), (20_000, 10_000)]:
        with timed_run(myelin, workload("lab", neurons), ticks, threads) as run:
            folder, scratch = run.folder, run.folder.parent
            print(f"lab --neurons {neurons}, {ticks} ticks, {run.report['spikes']} spikes")
            costs = {"run": run.cost}
            arguments: dict[str, list[object]] = {
                "check": ["check", run.model],
                "report": ["report", folder],
                "digest": ["digest", folder],
                "verify": ["verify", folder],
                "export spikes": ["export", folder, "spikes"],
                "export SONATA": ["export", folder, "spikes", "--format=sonata", "--output", scratch / "h5"],
                "export synapses": ["export", folder, "synapses", "--module=motor0"],
                "replay": ["replay", folder, "--out", scratch / "replay", "--copies=1", "--threads", threads],
                "resume for 1 tick": ["resume", folder, "--ticks", ticks + 1],
            }
            costs |= {name: measure(myelin.command(*each)) for name, each in arguments.items()}
            for name, cost in costs.items():
                print(f"  {name:18} {cost.seconds:.2f} s {cost.peak_mb:.0f} MB", flush=True)


def main() -> None:
    parts = {part.__name__: part for part in (region, lab, models, commands)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="+", choices=list(parts))
    parser.add_argument("--nodes", type=int, nargs="+", default=[3], help="for lab; they share the cores")
    add_program_option(parser)
    options = parser.parse_args()
    print(machine())
    print("a run's row: wall and core time a simulated second, time an event, largest process, start-up")
    for name in options.parts:
        parts[name](options.myelin, options)


if __name__ == "__main__":
    main()
