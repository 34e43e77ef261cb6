#!/usr/bin/env python3
"""Measures what failures cost, one after another in a single run with the rover.

Each fault strikes each role in turn, lasts 5 s, and is followed by the next soon after it is mended.
Relays exist from ten nodes on. Cutting a node off needs --wire.
Exit status: 0 if the record is right, 1 if it is wrong or a command failed, 2 for bad options.
"""

import argparse
import csv
import json
import random
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import cycle, pairwise, product
from pathlib import Path
from typing import Any

from bare_host import BareHost
from checks import check_record, logged_coverage
from local_cluster import LocalCluster, enter_own_network
from program import (
    BenchmarkError,
    Figures,
    Process,
    Program,
    Start,
    add_program_option,
    await_folder,
    count,
    machine,
    workload,
)

FIRST_FAULT_TICK = 5020  # within the first burst of `burst`
STATUS_GAP_S = 0.1
LONGEST_REPAIR_S = 40
LATEST_TICK_MS = 10
WORKLOADS = ["lab", "tight", "burst"]
ROLES = ["leader", "member", "relay", "holder"]
FAULTS = ["pause", "kill", "cut", "slow"]

Status = dict[str, Any]


@dataclass
class Failure:
    fault: str
    role: str
    tick: int
    time: float
    copies_back_s: float | str = "-"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", nargs="?", default="lab", help=f"{', '.join(WORKLOADS)}, or a model file")
    parser.add_argument("--neurons", type=count, default=2000, help="in each module (default %(default)s)")
    parser.add_argument("--seed", type=count, default=1)
    parser.add_argument("--stored", action="store_true", help="stores the synapses within modules")
    parser.add_argument("--split", default="auto", help="as for `myelin run`")
    parser.add_argument("--nodes", type=count, default=6, help="default %(default)s")
    parser.add_argument("--threads", type=count, default=2, help="of each node (default %(default)s)")
    parser.add_argument("--copies", type=int, choices=[1, 2], default=2)
    parser.add_argument("--link-delay", default="0", metavar="MS[+JITTER]")
    parser.add_argument("--wire", type=count, metavar="MBIT", help="gives each node a link of that speed")
    parser.add_argument("--failures", type=count, default=30, help="default %(default)s")
    parser.add_argument(
        "--faults", nargs="+", choices=FAULTS, help="default: pause, kill, and if possible cut"
    )
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    add_program_option(parser)
    options = parser.parse_args()
    options.faults = options.faults or FAULTS[: 3 if options.wire else 2]
    if not 3 <= options.nodes <= 253:
        parser.error("--nodes must be from 3 to 253")
    if "cut" in options.faults and not options.wire:
        parser.error("only a node with a --wire can be cut off")
    if options.stored and options.model not in WORKLOADS:
        parser.error("--stored cannot change a model file")
    return options


def model_file(options: argparse.Namespace, folder: Path) -> Path:
    if options.model not in WORKLOADS:
        return Path(options.model)
    tables = workload(options.model, options.neurons, seed=options.seed).split("\n\n")
    for index, table in enumerate(tables):
        if options.stored and ".out[" not in table:
            tables[index] = table.replace("fixed_outdegree = 1000", f"probability = {1000 / options.neurons}")
    (folder / "model.toml").write_text("\n\n".join(tables))
    return folder / "model.toml"


def status(myelin: Program, run: Path) -> Status:
    """From the input log's leader."""
    while True:
        found: Status = json.loads(myelin.output("status", run, "--json"))
        if found["phase"] in ("finished", "failed"):
            raise BenchmarkError(f"the run has {found['phase']}: {found['failure']}")
        if "input_leader" in str(found["nodes"]):
            return found


def await_status(myelin: Program, run: Path, ready: Callable[[Status], bool], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not ready(status(myelin, run)):
        if time.monotonic() > deadline:
            return False
        time.sleep(STATUS_GAP_S)
    return True


def role_of(node: Status) -> str:
    names = {"input_leader": "leader", "input_log": "member", "relay": "relay"}
    return next((role for name, role in names.items() if name in node["roles"]), "holder")


def strike(myelin: Program, run: Path, hurt: Callable[[int], None], node: int) -> float | str:
    """Returns the seconds until no module lacks a computing copy, or counts on the node while it is hurt."""
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        hurting = pool.submit(hurt, node)

        def mended(now: Status) -> bool:
            relied_on = now["nodes"][node]["computes"] and not hurting.done()
            return not relied_on and "computing copies" not in str(now["degraded"])

        back = (
            round(time.monotonic() - began, 2)
            if await_status(myelin, run, mended, LONGEST_REPAIR_S)
            else None
        )
        hurting.result()
    return "never" if back is None else back


def failures(options: argparse.Namespace, run: Path, cluster: LocalCluster) -> Iterator[Failure]:
    """The first and the last are no faults: they begin and end the time that is measured."""
    myelin, draw = options.myelin, random.Random(options.seed)
    await_status(myelin, run, lambda now: now["phase"] == "running" and now["tick"] > 1000, float("inf"))
    now = status(myelin, run)
    yield Failure("none", "-", now["tick"], time.monotonic())
    time.sleep(max(FIRST_FAULT_TICK - now["tick"], 0) / 1000)

    cases = cycle(product(options.roles, options.faults))
    for _ in range(options.failures):
        now = status(myelin, run)
        if not {role_of(node) for node in now["nodes"]} & set(options.roles):
            raise BenchmarkError("no node has one of those roles")
        suitable: list[int] = []
        while not suitable:
            role, fault = next(cases)
            suitable = [index for index, node in enumerate(now["nodes"]) if role_of(node) == role]
        busy = [index for index in suitable if now["nodes"][index]["computes"]]
        failure = Failure(fault, role, now["tick"], time.monotonic())
        failure.copies_back_s = strike(myelin, run, getattr(cluster, fault), draw.choice(busy or suitable))
        yield failure
        await_status(myelin, run, lambda now: not now["degraded"], LONGEST_REPAIR_S)
        time.sleep(draw.uniform(1, 4))
    yield Failure("none", "-", status(myelin, run)["tick"], time.monotonic())


def arrival_times(reader: Process) -> list[float]:
    assert reader.stdout
    return [time.monotonic() for _ in reader.stdout]


def await_repairs(start: Start, run: Path) -> None:
    """A cluster goes on copying the record after the run has ended."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        verify = start("verify", run)
        verify.communicate()
        if verify.returncode == 0:
            return


def rows(
    myelin: Program, run: Path, series: list[Failure], arrivals: list[float], host: BareHost
) -> list[Figures]:
    overruns = csv.DictReader(myelin.output("export", run, "overruns").splitlines())
    lateness: dict[int, float] = {}
    for row in overruns:
        lateness[int(row["tick"])] = max(float(row["lateness_ms"]), lateness.get(int(row["tick"]), 0))
    table: list[Figures] = []
    for failure, following in pairwise(series):
        late = [(ms, tick) for tick, ms in lateness.items() if failure.tick <= tick < following.tick]
        worst_ms, worst_tick = max(late, default=(0, failure.tick))
        waits = (
            later - earlier for earlier, later in pairwise(arrivals) if failure.time <= later < following.time
        )
        timer_ms, sync_ms = host.worst_ms(failure.time, following.time)
        table.append(
            {
                "fault": failure.fault,
                "victim": failure.role,
                "at_tick": failure.tick,
                "worst_late_ms": round(worst_ms, 1),
                "ticks_later": worst_tick - failure.tick,
                "overruns": len(late),
                "timer_late_ms": timer_ms,
                "sync_ms": sync_ms,
                "reader_wait_s": round(max(waits, default=following.time - failure.time), 2),
                "copies_back_s": failure.copies_back_s,
            }
        )
    return table


def measure(options: argparse.Namespace, folder: Path) -> None:
    myelin, run, log = options.myelin, folder / "run", folder / "log"
    with ExitStack() as stack:
        host = stack.enter_context(BareHost(folder))
        pool = stack.enter_context(ThreadPoolExecutor())
        errors = stack.enter_context(log.open("w"))
        start = stack.enter_context(myelin.background(signal.SIGKILL, errors))
        cluster = LocalCluster(myelin, folder, stack, errors)
        cluster.start(options.nodes, options.threads, options.wire)
        flags = [
            f"--{name.replace('_', '-')}={getattr(options, name)}"
            for name in ("copies", "split", "link_delay")
        ]
        model = model_file(options, folder)
        runner = start(
            "run", model, "--out", run, "--cluster", cluster.file, "--rover", f"--ticks={10**8}", *flags
        )
        await_folder(runner, run)
        if runner.poll() is not None:
            raise BenchmarkError(f"myelin run exited with status {runner.returncode}\n{log.read_text()}")
        reader = start("digest", run, "--follow")
        arrivals = pool.submit(arrival_times, start("export", run, "actuators", "--follow"))
        series = list(failures(options, run, cluster))
        await_status(myelin, run, lambda now: now["saved_ticks"] >= series[-1].tick, float("inf"))
        myelin.output("stop", run)

        table = rows(myelin, run, series, arrivals.result(), host)
        print(*table[0], sep="  ")
        for figures in table:
            print(*(f"{value!s:>{len(name)}}" for name, value in figures.items()), sep="  ")
        too_late = sum(float(str(figures["worst_late_ms"])) > LATEST_TICK_MS for figures in table[1:])
        covered = logged_coverage(myelin, run, series[-1].tick)
        print(f"{too_late} of {options.failures} failures had a tick over {LATEST_TICK_MS} ms late")
        print(
            f"{covered.share:.2%} of ticks had a sample, with gaps of up to {covered.longest_gap_ticks}",
            flush=True,
        )
        await_repairs(start, run)
        check_record(myelin, run, [reader.communicate()[0].strip()], ["--copies", 1])
        print("the record equals its reader's and its replay's")


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        if options.wire:
            enter_own_network()
        shown = ("neurons", "seed", "stored", "split", "nodes", "threads", "copies", "link_delay", "wire")
        print(
            options.model,
            *(f"{name}={getattr(options, name)}" for name in shown),
            "on",
            machine(),
            flush=True,
        )
        with tempfile.TemporaryDirectory(prefix="myelin-failover-") as folder:
            measure(options, Path(folder))
    except (BenchmarkError, OSError) as error:
        sys.exit(f"failover.py: {error}")
    except KeyboardInterrupt:
        sys.exit("failover.py: interrupted")


if __name__ == "__main__":
    main()
