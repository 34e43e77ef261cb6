#!/usr/bin/env python3
"""Kills a random tenth of many nodes on this machine at once, with their disks, and prints every draw.

A draw can be made good if each module keeps a holder or its reserve, and two members of the input log are
left. Saving's pause is the longest that a reader of a module on surviving nodes gets nothing.
With --slower, the programs get a slowed clock as in many_nodes.py, and all times are by that clock.
"""

import argparse
import json
import os
import random
import re
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from itertools import pairwise
from pathlib import Path

from local_cluster import LocalCluster
from many_nodes import ENDLESS, SENSOR, ring, slow_the_clock
from program import BenchmarkError, Process, Program, add_program_option, count, machine

WATCH_S = 8
PATIENCE_S = 60


def slower() -> int:
    return int(os.environ.get("MYELIN_CLOCK_DIVISOR", "1"))


def now() -> float:
    return time.monotonic() / slower()


def longest_pause(reader: Process, strike: threading.Timer) -> float | None:
    """None if nothing comes any more."""
    arrivals: list[float] = []
    assert reader.stdout
    lines = reader.stdout
    lines.readline()

    def listen() -> None:
        for _ in lines:
            arrivals.append(now())

    threading.Thread(target=listen, daemon=True).start()
    strike.start()
    strike.join()
    struck = now()
    while now() < struck + 2 * WATCH_S and not (arrivals and arrivals[-1] > struck + WATCH_S):
        time.sleep(0.1)
    if not arrivals or arrivals[-1] < struck + WATCH_S:
        return None
    return max(later - earlier for earlier, later in pairwise(list(arrivals)) if later > struck)


def draw(
    myelin: Program, nodes: int, age: int, seed: int, verify: bool, folder: Path, stack: ExitStack
) -> str:
    errors = stack.enter_context((folder / "stderr.txt").open("a"))
    cluster = LocalCluster(myelin, folder, stack, errors)
    cluster.start(nodes, 1, None)
    for index in range(nodes):
        stack.callback(cluster.lose, index)
    start = stack.enter_context(myelin.background(signal.SIGKILL, errors))
    run, model = folder / "run", folder / "model.toml"
    model.write_text(ring(nodes) + SENSOR)
    time.sleep(1 + nodes / 200)
    command = start("run", model, "--out", run, "--ticks", ENDLESS, "--cluster", cluster.file)

    def ask(*arguments: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(myelin.command(*arguments), capture_output=True, text=True, check=False)

    deadline = now() + PATIENCE_S + age / 1000
    while ((status := json.loads(ask("status", run, "--json").stdout or "{}")).get("saved_ticks") or 0) < age:
        if command.poll() is not None or now() > deadline:
            raise BenchmarkError(Path(errors.name).read_text()[-2000:])
        time.sleep(1)

    victims = set(random.Random(seed).sample(range(nodes), nodes // 10))
    left = [node for index, node in enumerate(status["nodes"]) if index not in victims]
    held = {module for node in left for module in node["modules"]}
    reserved = {module for node in left for module in node.get("reserve_of", [])}
    members = sum("input_log" in node["roles"] for node in left)
    facts = (
        f"draw {seed}: {nodes - len(held)} modules lose both holders, "
        f"{nodes - len(held | reserved)} the reserve too, {members} members left"
    )

    def strike() -> None:
        for index in victims:
            cluster.lose(index)

    spared = next(index for index in range(nodes) if not {index, index ^ 1} & victims)
    follow = ("--follow", "--module", f"m{spared}", "--from", status["saved_ticks"])
    pause = longest_pause(start("export", run, "spikes", *follow), threading.Timer(slower() / 2, strike))
    began = now() - WATCH_S
    blamed = set(re.findall(r"\bn(\d+) failed:", (run / "run.log").read_text())) - set(map(str, victims))
    facts += f", {len(blamed)} others taken for failed"
    if pause is None:
        return f"{facts}; saves nothing for {2 * WATCH_S} s"
    if not verify:
        return f"{facts}; pause {pause:.1f} s"
    for index in victims:
        cluster.destroy(index)
    while "good copy" in (check := ask("verify", run)).stdout + check.stderr:
        if now() > began + PATIENCE_S:
            return f"{facts}; pause {pause:.1f} s; not whole after {PATIENCE_S} s"
    helped = "this command recomputes" in (run / "run.log").read_text()
    whole = f"verify ends with {check.returncode} after {now() - began:.0f} s"
    return f"{facts}; pause {pause:.1f} s; {whole}{', with the command' * helped}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=count, default=400, help="an even number from 10")
    parser.add_argument("--age", type=count, default=10_000, help="the saved ticks before the loss")
    parser.add_argument("--seeds", type=count, nargs="+", default=[1, 2, 3], help="one for each draw")
    parser.add_argument("--slower", type=count, default=1, help="the clock's divisor")
    parser.add_argument("--no-verify", dest="verify", action="store_false", help="do not wait for the refill")
    add_program_option(parser)
    options = parser.parse_args()
    if options.nodes < 10 or options.nodes % 2:
        parser.error("it takes an even number of nodes from 10")
    if options.slower != 1:
        slow_the_clock(parser, options.slower)
    print(machine(), flush=True)
    for seed in options.seeds:
        with tempfile.TemporaryDirectory(prefix="myelin-benchmark-") as scratch, ExitStack() as stack:
            os.environ["XDG_CACHE_HOME"] = scratch
            print(
                draw(options.myelin, options.nodes, options.age, seed, options.verify, Path(scratch), stack),
                flush=True,
            )


if __name__ == "__main__":
    main()
