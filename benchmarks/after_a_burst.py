#!/usr/bin/env python3
"""Measures how long a run stays late after one burst, on ten nodes of three cores each.

Eight nodes compute, and two are spares. It needs 32 idle cores.
sound  nothing else happens
slow   from the burst on, busy loops take two thirds of one node's cores
lost   a node that shares no module with that one is killed too
Exit status: 0 if the record is right, 1 if it is wrong or a command failed, 2 for bad options.
"""

import argparse
import csv
import json
import os
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from checks import check_record
from local_cluster import LocalCluster
from program import (
    BenchmarkError,
    Figures,
    Process,
    Program,
    add_program_option,
    await_folder,
    count,
    machine,
    workload,
)

NODES, SPARES, CORES_OF_A_NODE, CORES_OF_COMMAND = 10, 2, 3, 2
BURST = range(5000, 5100)
# The run is on time once so many ticks in a row are no later than this.
TICKS_ON_TIME, LATEST_MS = 200, 10


def await_burst(myelin: Program, runner: Process, run: Path) -> list[dict[str, Any]]:
    """Returns the nodes' status, about 20 ms before the burst."""
    await_folder(runner, run)
    while runner.poll() is None:
        status = json.loads(myelin.output("status", run, "--json"))
        if (saved := status["saved_ticks"] or 0) > BURST.start - 2000:
            # The clock is about 60 ticks past the saved mark.
            time.sleep(max(BURST.start - saved - 80, 0) / 1000)
            return list(status["nodes"])
        time.sleep(0.1)
    raise BenchmarkError("the run ended before its burst")


def strike(cluster: LocalCluster, nodes: list[dict[str, Any]], trouble: str) -> None:
    busy = {
        index: set(node["modules"])
        for index, node in enumerate(nodes)
        if node["modules"] and "input_log" not in node["roles"]
    }
    slow = min(busy)
    if trouble != "sound":
        cluster.crowd(slow, loops_on_a_core=2)
    if trouble == "lost":
        cluster.lose(min(index for index in busy if not busy[index] & busy[slow]))


def lateness_figures(myelin: Program, run: Path, ticks: int) -> Figures:
    late_ms = [0.0] * ticks
    for row in csv.DictReader(myelin.output("export", run, "overruns").splitlines()):
        tick = int(row["tick"])
        late_ms[tick] = max(late_ms[tick], float(row["lateness_ms"]))
    on_time = next(
        tick
        for tick in range(BURST.stop, ticks + 1)
        if max(late_ms[tick : tick + TICKS_ON_TIME], default=0) <= LATEST_MS
    )
    return {
        "worst_ms": round(max(late_ms)),
        "late_for_ticks": on_time - BURST.stop,
        "worst_ms_by_second": [round(max(late_ms[tick : tick + 1000])) for tick in range(0, ticks, 1000)],
    }


def measure(args: argparse.Namespace, folder: Path, cores: list[int]) -> Figures:
    myelin: Program = args.myelin
    model, run = folder / "model.toml", folder / "run"
    model.write_text(workload("burst", args.neurons, seed=args.seed))
    with ExitStack() as stack:
        errors = stack.enter_context((folder / "errors.txt").open("w"))
        cluster = LocalCluster(myelin, folder, stack, errors)
        for index in range(NODES):
            cluster.confine(index, cores[CORES_OF_COMMAND + index * CORES_OF_A_NODE :][:CORES_OF_A_NODE])
        cluster.start(NODES, CORES_OF_A_NODE - 1, None)
        start = stack.enter_context(myelin.background(signal.SIGTERM, errors))
        os.sched_setaffinity(0, cores[:CORES_OF_COMMAND])
        runner = start(
            *("run", model, "--cluster", cluster.file, "--out", run, "--ticks", args.ticks, "--rover"),
            *("--compute-nodes", NODES - SPARES, "--link-delay", "0.8+0.6"),
        )
        os.sched_setaffinity(0, cores)
        strike(cluster, await_burst(myelin, runner, run), args.trouble)
        runner.communicate()
        if runner.returncode != 0:
            raise BenchmarkError(f"the run failed:\n{(run / 'run.log').read_text()}")
        cluster.end_crowding()
        report = json.loads(myelin.output("report", run, "--json"))
        return {
            **lateness_figures(myelin, run, args.ticks),
            "computed_once": report["computed_once"],
            "digest": check_record(myelin, run, [], []),
            "machine": machine(),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trouble", choices=["sound", "slow", "lost"])
    parser.add_argument("--neurons", type=count, default=24_000, help="in each module")
    parser.add_argument("--ticks", type=count, default=14_000)
    parser.add_argument("--seed", type=count, default=1)
    add_program_option(parser)
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < (needed := CORES_OF_COMMAND + NODES * CORES_OF_A_NODE):
        parser.error(f"it needs {needed} cores, and has {len(cores)}")
    if args.ticks < BURST.stop:
        parser.error(f"the burst ends at tick {BURST.stop}")
    try:
        with tempfile.TemporaryDirectory() as folder:
            print(json.dumps(measure(args, Path(folder), cores)))
    except BenchmarkError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
