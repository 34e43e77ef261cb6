#!/usr/bin/env python3
"""Runs a dense connectome of tiny modules, with delays of 2 to 20 ms, on 0.65 local nodes for each.

The programs get a slowed clock, from `ninja -C build slow_clock`, so that one machine can keep their pace.
The time to the first tick is by the real clock, and all nodes share this machine's cores in it.
"""

import argparse
import json
import os
import random
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from local_cluster import LocalCluster
from many_nodes import private_mb, slow_the_clock
from program import add_program_option, count, machine


def connectome(modules: int, links: int) -> str:
    draw = random.Random(1)
    text = "".join(
        f'[[module]]\nname = "m{index}"\n'
        'population = [{ name = "p", size = 8, cell = "IF_curr_exp", params = { i_offset = 1.0 } }]\n'
        for index in range(modules)
    )
    delays = [[0] * modules for _ in range(modules)]
    for source, row in enumerate(delays):
        for target in draw.sample([other for other in range(modules) if other != source], links):
            row[target] = draw.randint(2, 20)
    return (
        text
        + f'[[connectome]]\nfrom = "*"\nto = "*"\nconnect = "one_to_one"\nweight = 0.0001\ndelay = {delays}\n'
    )


def measure(options: argparse.Namespace, folder: Path, stack: ExitStack) -> None:
    nodes = options.nodes or options.modules * 13 // 40 * 2
    run, model = folder / "run", folder / "model.toml"
    model.write_text(connectome(options.modules, options.links))
    cluster = LocalCluster(
        options.myelin, folder, stack, stack.enter_context((folder / "stderr.txt").open("a"))
    )
    cluster.start(nodes, 1, None)
    for index in range(nodes):
        stack.callback(cluster.lose, index)
    time.sleep(1 + nodes / 150)
    idle = statistics.median(private_mb(cluster.pid(index)) for index in range(nodes))
    more = ["--ticks", options.ticks, "--even", "--link-delay", options.link_delay]
    options.myelin.output("run", model, "--out", run, "--cluster", cluster.file, *more)
    grown = sorted(private_mb(cluster.pid(index)) - idle for index in range(nodes))
    report = json.loads(options.myelin.output("report", run, "--json"))
    print(
        f"{options.modules * options.links} links on {nodes} nodes\n"
        f"first tick after {report['startup_s'] * options.slower:.1f} s\n"
        f"a node has grown by {statistics.median(grown):.0f} MB, and at most by {grown[-1]:.0f}\n"
        f"{report['overrun_ticks']} of {options.ticks} ticks were late\n"
        f"{2 * report['messages'] / nodes / options.ticks:.1f} messages a tick at a node, "
        f"and at most {report['busiest_node']['messages_a_tick']:.1f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("modules", type=count)
    parser.add_argument("links", type=count, help="from each module")
    parser.add_argument("--nodes", type=count, help="in place of 0.65 for each module")
    parser.add_argument("--ticks", type=count, default=640)
    parser.add_argument("--slower", type=count, default=32, help="the clock's divisor")
    parser.add_argument("--link-delay", type=float, default=0, help="in ms")
    add_program_option(parser)
    options = parser.parse_args()
    if not 0 < options.links < options.modules:
        parser.error("it takes fewer links than modules")
    slow_the_clock(parser, options.slower)
    print(machine(), flush=True)
    with tempfile.TemporaryDirectory(prefix="myelin-benchmark-") as scratch, ExitStack() as stack:
        os.environ["XDG_CACHE_HOME"] = scratch
        measure(options, Path(scratch), stack)


if __name__ == "__main__":
    main()
