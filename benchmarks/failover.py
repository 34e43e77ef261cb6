#!/usr/bin/env python3
"""Measures what it costs when one node is killed, paused or slowed, with one computing copy and with two.

Each row is a run of its own, with the rover, on nodes that this script starts on loopback addresses.
Exit status: 0 if every record is right, 1 if one is wrong or a command failed, 2 for bad options.
"""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise, product
from pathlib import Path
from typing import Any

from checks import check_record, logged_coverage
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

FAULT_S = 5
FAULT_TICK = 5020  # within the first burst of `burst`
STATUS_GAP_S = 0.1


def kill(node: Process) -> None:
    node.kill()


def pause(node: Process, seconds: float = FAULT_S) -> None:
    node.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    node.send_signal(signal.SIGCONT)


def slow(node: Process) -> None:
    """Lets it run for 2 ms in every 20."""
    until = time.monotonic() + FAULT_S
    while time.monotonic() < until:
        pause(node, 0.018)
        time.sleep(0.002)


FAULTS: dict[str, Callable[[Process], None]] = {"kill": kill, "pause": pause, "slow": slow}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", nargs="?", choices=["lab", "tight", "burst"], default="lab")
    parser.add_argument("--neurons", type=count, default=2000, help="in each module (default %(default)s)")
    parser.add_argument("--seed", type=count, default=1)
    parser.add_argument("--ticks", type=count, default=15_000, help=f"the fault comes at tick {FAULT_TICK}")
    parser.add_argument("--nodes", type=count, default=6, help="default %(default)s")
    parser.add_argument("--threads", type=count, default=2, help="of each node (default %(default)s)")
    parser.add_argument("--link-delay", default="0", metavar="MS[+JITTER]")
    parser.add_argument("--faults", nargs="+", choices=["none", *FAULTS], default=["none", *FAULTS])
    parser.add_argument("--victims", nargs="+", choices=["leader", "other"], default=["leader", "other"])
    parser.add_argument("--copies", nargs="+", type=int, choices=[1, 2], default=[1, 2])
    parser.add_argument("--repeats", type=count, default=1)
    add_program_option(parser)
    options = parser.parse_args()
    if options.ticks < FAULT_TICK + 1000 or not 3 <= options.nodes <= 254:
        parser.error(f"--ticks must be at least {FAULT_TICK + 1000}, and --nodes from 3 to 254")
    return options


def start_nodes(start: Start, cluster: Path, options: argparse.Namespace) -> list[Process]:
    start("keygen", cluster.with_name("key")).wait()
    network = f"127.{os.getpid() % 250 + 1}.0"
    tables = (
        f'[[node]]\nname = "n{index}"\naddress = "{network}.{index + 1}:7400"\nthreads = {options.threads}\n'
        for index in range(options.nodes)
    )
    cluster.write_text('key_file = "key"\n' + "".join(tables))
    names = [f"n{index}" for index in range(options.nodes)]
    return [start("node", "--cluster", cluster, "--name", n, "--data", cluster.with_name(n)) for n in names]


def status(myelin: Program, run: Path) -> dict[str, Any]:
    """From the input log's leader, unless the run is over."""
    while True:
        found: dict[str, Any] = json.loads(myelin.output("status", run, "--json"))
        if found["phase"] in ("finished", "failed") or "input_leader" in str(found["nodes"]):
            return found


def choose(nodes: list[dict[str, Any]], victim: str) -> int:
    """The leader, or of the others the one that computes most."""
    suitable = (
        i for i, node in enumerate(nodes) if ("input_leader" in node["roles"]) == (victim == "leader")
    )
    return max(suitable, key=lambda index: len(nodes[index]["computes"]))


def arrival_times(reader: Process) -> list[float]:
    assert reader.stdout
    return [time.monotonic() for _ in reader.stdout]


def until_copies_compute(myelin: Program, run: Path, victim: int, is_back: Callable[[], bool]) -> bool:
    """Waits until no module lacks a computing copy, or counts on the victim while it is hurt."""
    while (now := status(myelin, run))["phase"] == "running":
        relied_on = now["nodes"][victim]["computes"] and not is_back()
        if not relied_on and "computing copies" not in str(now["degraded"]):
            return True
        time.sleep(STATUS_GAP_S)
    return False


def inject(myelin: Program, run: Path, nodes: list[Process], fault: str, victim: str) -> float | None:
    """Returns the seconds from the fault until all copies compute again, or None if they never do."""
    while (before := status(myelin, run))["phase"] == "preparing" or before["tick"] < FAULT_TICK - 300:
        if before["phase"] == "failed":
            return None
        time.sleep(STATUS_GAP_S)
    time.sleep(max(FAULT_TICK - before["tick"], 0) / 1000)
    index = choose(before["nodes"], victim)
    began = time.monotonic()
    with ThreadPoolExecutor() as pool:
        hurting = pool.submit(FAULTS[fault], nodes[index])
        mended = until_copies_compute(myelin, run, index, lambda: fault != "kill" and hurting.done())
        return round(time.monotonic() - began, 2) if mended else None


def await_repairs(start: Start, run: Path) -> None:
    """A cluster goes on copying the record after the run has ended."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        verify = start("verify", run)
        verify.communicate()
        if verify.returncode == 0:
            return


def trial(options: argparse.Namespace, folder: Path, fault: str, victim: str, copies: int) -> Figures:
    myelin = options.myelin
    model, run, cluster, log = (folder / name for name in ["model.toml", "run", "cluster.toml", "log"])
    model.write_text(workload(options.workload, options.neurons, seed=options.seed))
    with (
        ThreadPoolExecutor() as pool,
        log.open("w") as errors,
        myelin.background(signal.SIGKILL, errors) as start,
    ):
        nodes = start_nodes(start, cluster, options)
        flags = [f"--ticks={options.ticks}", f"--copies={copies}", f"--link-delay={options.link_delay}"]
        runner = start("run", model, "--out", run, "--cluster", cluster, "--rover", *flags)
        await_folder(runner, run)
        reader = start("digest", run, "--follow")
        arrivals = pool.submit(arrival_times, start("export", run, "actuators", "--follow"))
        mended_s = None if fault == "none" or runner.poll() else inject(myelin, run, nodes, fault, victim)
        if runner.wait() != 0:
            raise BenchmarkError(f"myelin run exited with status {runner.returncode}\n{log.read_text()}")
        # The first line is the header.
        stall_s = max(later - earlier for earlier, later in pairwise(arrivals.result()[1:]))
        report = json.loads(myelin.output("report", run, "--json"))
        await_repairs(start, run)
        check_record(myelin, run, [reader.communicate()[0].strip()], ["--copies", 3 - copies])
        covered = logged_coverage(myelin, run, options.ticks)
    return {
        "fault": fault,
        "victim": victim,
        "copies": copies,
        "worst_late_ms": round(report["lateness_ms"]["max"], 1),
        "rover_worst_ms": round(report["actuator_lateness_ms"]["max"], 1),
        "overruns": report["overrun_ticks"],
        "saving_stall_s": round(stall_s, 2),
        "copies_back_s": "-" if fault == "none" else "never" if mended_s is None else mended_s,
        "core_s_per_sim_s": round(report["cpu_s"] * 1000 / options.ticks, 2),
        "messages_per_tick": round(report["messages"] / options.ticks, 1),
        "accepted_percent": round(covered.share * 100, 2),
        "longest_gap_ticks": covered.longest_gap_ticks,
    }


def main() -> None:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    shown = ("neurons", "seed", "ticks", "nodes", "threads", "link_delay")
    print(options.workload, *(f"{name}={getattr(options, name)}" for name in shown), "on", machine())
    cases = [(fault, victim) for fault in options.faults for victim in options.victims if fault != "none"]
    cases = [("none", "-")] * ("none" in options.faults) + cases
    try:
        for row, ((fault, victim), copies) in enumerate(product(cases * options.repeats, options.copies)):
            with tempfile.TemporaryDirectory(prefix="myelin-failover-") as folder:
                figures = trial(options, Path(folder), fault, victim, copies)
            if row == 0:
                print(*figures, sep="  ")
            print(*(f"{value!s:>{len(name)}}" for name, value in figures.items()), sep="  ", flush=True)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"failover.py: {error}")
    except KeyboardInterrupt:
        sys.exit("failover.py: interrupted")


if __name__ == "__main__":
    main()
