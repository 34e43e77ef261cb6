#!/usr/bin/env python3
"""Measures what moving a copy costs: regions in a ring, whose copies go to random nodes all the time.

With --slow nothing moves, and each node is ten times slower for 5 s, one after another.
Exit status: 0 if the record equals its replay, 1 if it does not or a command failed, 2 for bad options.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from local_cluster import LocalCluster, enter_own_network
from move_phases import by_copies, describe, moves_in
from program import BenchmarkError, Figures, add_program_option, await_folder, count, machine, workload


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default, meaning in [
        ("regions", 3, "modules"),
        ("neurons", 200_000, "in each"),
        ("nodes", 7, "in all"),
        ("threads", 3, "of each node"),
        ("wire", 300, "Mbit/s that each node can send"),
        ("seconds", 60, "to run"),
        ("gap", 1000, "ms between moves; 0 for none"),
    ]:
        parser.add_argument(f"--{name}", type=count, default=default, help=f"{meaning} (default {default})")
    parser.add_argument("--slow", action="store_true")
    parser.add_argument("--folder", type=Path, help="in which the nodes keep their data for the while")
    add_program_option(parser)
    return parser.parse_args()


def ring(regions: int, neurons: int) -> str:
    head, region = workload("region", neurons).split("[[module]]")
    text = head + "".join("[[module]]" + region.replace("cortex", f"r{index}") for index in range(regions))
    for index in range(regions):
        text += f'[[projection]]\nfrom = "r{index}.out"\nto = "r{(index + 1) % regions}"\n'
        text += "connect = { fixed_outdegree = 10 }\nweight = 0.001\ndelay = 5\n"
    return text


def sent_bytes() -> int:
    ports = [line.split() for line in Path("/proc/net/dev").read_text().splitlines() if "port" in line]
    return sum(int(port[1]) for port in ports)


def measure(options: argparse.Namespace, folder: Path, stack: ExitStack) -> Figures:
    myelin, run, model, log = options.myelin, folder / "run", folder / "ring.toml", folder / "nodes.log"
    model.write_text(ring(options.regions, options.neurons))
    cluster = LocalCluster(myelin, folder, stack, stack.enter_context(log.open("a")))
    cores = sorted(os.sched_getaffinity(0))
    share = len(cores) // options.nodes
    if share <= options.threads:
        raise BenchmarkError(f"it takes {options.nodes * (options.threads + 1)} cores")
    for index in range(options.nodes):
        cluster.confine(index, cores[index * share : (index + 1) * share])
    cluster.start(options.nodes, options.threads, options.wire)
    ticks = 1000 * options.seconds
    moving = ["--stay"] if options.slow or options.gap == 0 else ["--random-moves", options.gap]
    start = stack.enter_context(myelin.background(signal.SIGTERM))
    runner = start("run", model, "--cluster", cluster.file, "--out", run, "--ticks", ticks, *moving)
    await_folder(runner, run)
    for index in range(options.nodes if options.slow else 0):
        time.sleep(3)
        cluster.slow(index)
    if runner.wait() != 0:
        raise BenchmarkError(f"the run failed\n{log.read_text()}")
    sent = sent_bytes()
    report = json.loads(myelin.output("report", run, "--json"))
    moves = moves_in(log.read_text())
    myelin.output("replay", run, "--cluster", cluster.file, "--out", folder / "again")
    if myelin.output("digest", run) != myelin.output("digest", folder / "again"):
        raise BenchmarkError("the record differs from its replay")
    return {
        "first_quarter": describe([move for move in moves if move["tick"] < ticks / 4]),
        "last_quarter": describe([move for move in moves if move["tick"] > 3 * ticks / 4]),
        "by_copies": by_copies(moves),
        "sent_mb_s_for_a_module": round(sent / 1e6 / report["wall_s"] / options.regions, 2),
        **{key: report[key] for key in ["overrun_ticks", "lateness_ms", "publish_lag_ms", "computed_once"]},
    }


def main() -> None:
    options = parse_options()
    enter_own_network()
    print(machine())
    try:
        with tempfile.TemporaryDirectory(dir=options.folder) as folder, ExitStack() as stack:
            print(json.dumps(measure(options, Path(folder), stack)))
    except BenchmarkError as error:
        sys.exit(str(error))


if __name__ == "__main__":
    main()
