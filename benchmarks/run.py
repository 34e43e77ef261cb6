#!/usr/bin/env python3
"""Runs one workload of make_model.py, checks its record, and prints its figures.

Exit status: 0 if the record is right, 1 if it is wrong or a command failed, 2 for bad options.
"""

import argparse
import json
import signal
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

from checks import check_record, logged_coverage
from program import (
    BenchmarkError,
    Figures,
    Program,
    add_program_option,
    await_folder,
    count,
    machine,
    workload,
)

RUN_OPTIONS = ["nodes", "threads", "copies", "pace", "link_delay", "link_loss", "cluster"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", choices=["lab", "tight", "burst", "quiet", "region"])
    parser.add_argument("--neurons", type=count, default=2000, help="in each module (default %(default)s)")
    parser.add_argument("--brains", type=count, default=1, help="groups of 40 modules")
    parser.add_argument("--seed", type=count, default=1)
    parser.add_argument("--ticks", type=count, default=10_000, help="default %(default)s")
    where = parser.add_mutually_exclusive_group()
    where.add_argument("--nodes", type=count, help="local processes (default 3)")
    where.add_argument("--cluster", type=Path, metavar="FILE", help="use these running nodes instead")
    parser.add_argument("--threads", type=count, help="of each node")
    parser.add_argument("--copies", type=int, choices=[1, 2], default=2)
    parser.add_argument("--pace", choices=["on", "off"], default="on")
    parser.add_argument("--link-delay", metavar="MS[+JITTER]")
    parser.add_argument("--link-loss", metavar="PERCENT")
    parser.add_argument("--readers", type=count, help="of the live record (default 4, unpaced 0)")
    parser.add_argument("--rover", action="store_true", help="close the loop with the built-in rover")
    add_program_option(parser)
    parser.add_argument("--json", action="store_true", help="print the figures as one JSON object")
    options = parser.parse_args()
    if options.readers is None:
        options.readers = 4 if options.pace == "on" else 0
    if options.ticks == 0 or options.brains == 0:
        parser.error("--ticks and --brains must be at least 1")
    return options


def run_options(options: argparse.Namespace) -> list[str]:
    given = {name: value for name in RUN_OPTIONS if (value := getattr(options, name)) is not None}
    flags = ["--rover"] if options.rover else []
    return [f"--{name.replace('_', '-')}={value}" for name, value in given.items()] + flags


def replay_options(options: argparse.Namespace) -> list[object]:
    """Another placement: the other number of computing copies and, on one machine, of nodes."""
    where = (
        ["--cluster", options.cluster] if options.cluster else ["--nodes", 4 if nodes(options) == 3 else 3]
    )
    return [*where, "--copies", 3 - options.copies]


def nodes(options: argparse.Namespace) -> int:
    if options.cluster:
        return len(tomllib.loads(options.cluster.read_text(encoding="utf-8-sig"))["node"])
    return int(options.nodes or 3)


def run_with_readers(myelin: Program, model: Path, run: Path, options: argparse.Namespace) -> list[str]:
    """Returns the digest that each live reader saw."""
    with myelin.background(signal.SIGTERM) as start:
        runner = start("run", model, "--out", run, "--ticks", options.ticks, *run_options(options))
        await_folder(runner, run)
        readers = [start("digest", run, "--follow") for _ in range(0 if runner.poll() else options.readers)]
        print(runner.communicate()[0], end="", file=sys.stderr)
        if runner.returncode == 2:
            sys.exit(2)
        if runner.returncode != 0:
            raise BenchmarkError(f"myelin run exited with status {runner.returncode}")
        seen = [reader.communicate()[0].strip() for reader in readers]
        if any(reader.returncode != 0 for reader in readers):
            raise BenchmarkError("a live reader failed")
        return seen


def percentiles(report: dict[str, Any], name: str) -> Figures:
    """Empty where the run has no such figure, as for lateness without a pace."""
    values = report.get(name) or {}
    return {f"{name}_{key}": values[key] for key in ("p50", "p99", "p999", "max") if key in values}


def timing(report: dict[str, Any], options: argparse.Namespace) -> Figures:
    ticks = report["ticks"]
    figures: Figures = {
        "spikes_per_sim_s": round(report["spikes"] * 1000 / ticks),
        "startup_s": round(report["startup_s"], 3),
        "messages_per_tick": round(report["messages"] / ticks, 2),
        "messages_per_tick_per_node": round(report["messages"] / ticks / nodes(options), 2),
        **percentiles(report, "publish_lag_ms"),
    }
    if options.pace == "on":
        figures |= percentiles(report, "actuator_lateness_ms") | percentiles(report, "lateness_ms")
        figures["overrun_ticks"] = report["overrun_ticks"]
        figures["overrun_percent"] = round(report["overrun_ticks"] * 100 / ticks, 4)
    figures["core_s_per_sim_s"] = round(report["cpu_s"] * 1000 / ticks, 4)
    figures["wall_s_per_sim_s"] = round(report["wall_s"] * 1000 / ticks, 4)
    return figures


def benchmark(options: argparse.Namespace, folder: Path) -> Figures:
    myelin = options.myelin
    model, run = folder / "model.toml", folder / "run"
    model.write_text(workload(options.workload, options.neurons, options.brains, options.seed))
    readers_saw = run_with_readers(myelin, model, run, options)
    report = json.loads(myelin.output("report", run, "--json"))
    if report["ticks"] != options.ticks:
        raise BenchmarkError(f"the run saved {report['ticks']} of {options.ticks} ticks")

    sizes = " ".join(f"--{name}={getattr(options, name)}" for name in ("neurons", "brains", "seed", "ticks"))
    figures: Figures = {
        "workload": f"{options.workload} {sizes}",
        "options": " ".join([*run_options(options), f"--readers={options.readers}"]),
        "machine": machine() + (" (of the clients, not the nodes)" if options.cluster else ""),
        "digest": check_record(myelin, run, readers_saw, replay_options(options)),
        "counts": True,
    }
    if options.rover:
        covered = logged_coverage(myelin, run, options.ticks)
        figures["counts"] = covered.counts
        figures["accepted_percent"] = round(covered.share * 100, 4)
        figures["longest_gap_ticks"] = covered.longest_gap_ticks
    return figures | timing(report, options)


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with tempfile.TemporaryDirectory(prefix="myelin-benchmark-") as folder:
            figures = benchmark(options, Path(folder))
    except BenchmarkError as error:
        sys.exit(f"run.py: {error}")
    except KeyboardInterrupt:
        sys.exit("run.py: interrupted")
    if options.json:
        print(json.dumps(figures, indent=2))
        return
    for name, value in figures.items():
        print(f"{name}: {value if isinstance(value, str) else json.dumps(value)}")


if __name__ == "__main__":
    main()
