#!/usr/bin/env python3
"""Measures what noise costs the rover's loop: refused samples, late ticks and late actuator values.

The nodes have links of 350 Mbit/s and an MTU of 1,500. The noise is one of these:
  none      no noise
  together  all nodes stop for 12 ms in each second
  machines  each node stops for 2 to 12 ms at a time, for a twentieth of its time
  threads   each node's own thread stops likewise, for a quarter of its time, as behind bulk transfers
  member    one follower of the input log stops for 15 ms in every 100
  rover     each of the rover's threads stops as a node does in `machines`
  loss      1% of the packets to and from the rover are lost
Exit status: 0 if the records are right, 1 if one is wrong or a command failed, 2 for bad options.
"""

import argparse
import ctypes
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from checks import check_record, logged_coverage
from failover import await_repairs, await_status, role_of, status
from local_cluster import LocalCluster, enter_own_network
from program import BenchmarkError, Figures, add_program_option, await_folder, count, machine, workload

NOISES = ["none", "together", "machines", "threads", "member", "rover", "loss"]
WIRE_MBIT = 350
QUIET_END_S = 1
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ANY_THREAD = 0x40000000  # __WALL
LOSS_RULES = """table inet noise {
  chain in { type filter hook input priority 0; numgen random mod 100 == 0 drop; }
}
table bridge noise {
  chain out { type filter hook output priority 0; numgen random mod 100 == 0 drop; }
}"""


def pause_thread(pid: int, seconds: float) -> None:
    """A signal would stop all threads of the process."""
    ptrace = ctypes.CDLL(None, use_errno=True).ptrace
    if ptrace(PTRACE_SEIZE, pid, None, None) != 0:
        raise OSError(ctypes.get_errno(), "cannot stop a thread")
    ptrace(PTRACE_INTERRUPT, pid, None, None)
    os.waitpid(pid, ANY_THREAD)
    time.sleep(seconds)
    ptrace(PTRACE_DETACH, pid, None, None)


def lasting_threads(pid: int) -> list[int]:
    before = set(os.listdir(f"/proc/{pid}/task"))
    time.sleep(0.3)
    return [int(thread) for thread in before.intersection(os.listdir(f"/proc/{pid}/task"))]


def disturb(noise: str, cluster: LocalCluster, node: int, goes_on: Callable[[], bool]) -> None:
    """For the rover, `node` is the number of a thread."""
    draw = random.Random(node)
    while goes_on():
        stall = draw.uniform(0.002, 0.012)
        if noise == "together":
            time.sleep(1 - time.monotonic() % 1)
            cluster.pause(node, 0.012)
        elif noise == "machines":
            time.sleep(draw.expovariate(1 / 0.133))
            cluster.pause(node, stall)
        elif noise == "threads":
            time.sleep(draw.expovariate(1 / 0.021))
            pause_thread(cluster.pid(node), stall)
        elif noise == "rover":
            time.sleep(draw.expovariate(1 / 0.133))
            pause_thread(node, stall)
        elif noise == "member":
            time.sleep(0.085)
            cluster.pause(node, 0.015)
        else:
            return


def measure(options: argparse.Namespace, noise: str, folder: Path) -> Figures:
    myelin, run, log, model = options.myelin, folder / "run", folder / "log", folder / "model.toml"
    model.write_text(workload(options.model, options.neurons))
    with ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(options.nodes))
        errors = stack.enter_context(log.open("w"))
        start = stack.enter_context(myelin.background(signal.SIGKILL, errors))
        cluster = LocalCluster(myelin, folder, stack, errors)
        # Each node takes itself for alone on its machine, and all would pin a thread to the same core.
        cores = sorted(os.sched_getaffinity(0))
        for node in range(options.nodes):
            cluster.confine(node, cores[node :: options.nodes + 1] or cores)
        cluster.start(options.nodes, 1, WIRE_MBIT)
        if noise == "loss":
            subprocess.run(["nft", "-f", "-"], input=LOSS_RULES, text=True, check=True)
        flags = [f"--ticks={options.ticks}", f"--lead={options.lead}", f"--link-delay={options.link_delay}"]
        runner = start("run", model, "--out", run, "--cluster", cluster.file, *flags)
        await_folder(runner, run)
        rover = start("rover", run)
        await_status(myelin, run, lambda now: now["phase"] == "running", float("inf"))
        roles = [role_of(node) for node in status(myelin, run)["nodes"]]
        nodes = [roles.index("member")] if noise == "member" else range(options.nodes)
        if noise == "rover":
            nodes = lasting_threads(rover.pid)
        end = time.monotonic() + (options.ticks - status(myelin, run)["tick"]) / 1000 - QUIET_END_S
        list(pool.map(lambda node: disturb(noise, cluster, node, lambda: time.monotonic() < end), nodes))
        if runner.wait() != 0 or rover.wait() != 0:
            raise BenchmarkError(f"the run or its rover failed\n{log.read_text()}")
        await_repairs(start, run)
        check_record(myelin, run, [], ["--copies", 1])
        report = json.loads(myelin.output("report", run, "--json"))
        by_log = [cause for cause in report["overrun_causes"] if cause["cause"] == "slow_input_log"]
        return {
            "refused": report["inputs_late"],
            "sent_late": report.get("late_samples", {}).get("sent_late", "-"),
            "in_a_row": logged_coverage(myelin, run, options.ticks).longest_gap_ticks,
            "late_ticks": report["overrun_ticks"],
            "by_log": sum(cause["late_ticks"] for cause in by_log),
            "worst_ms": round(report["lateness_ms"]["max"], 1),
            "actuator_p99_ms": round(report["actuator_lateness_ms"]["p99"], 1),
            "actuator_max_ms": round(report["actuator_lateness_ms"]["max"], 1),
            "leaders": log.read_text().count("leads from entry"),
            "reseated": "members are now" in log.read_text(),
            "cores": round(report["cpu_s"] / report["wall_s"], 2),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("noise", choices=NOISES)
    parser.add_argument("--model", choices=["lab", "burst"], default="lab")
    parser.add_argument("--neurons", type=count, default=2000, help="in each module (default %(default)s)")
    parser.add_argument("--nodes", type=count, default=4, help="default %(default)s")
    parser.add_argument("--ticks", type=count, default=15_000, help="default %(default)s")
    parser.add_argument("--lead", type=count, default=8, help="default %(default)s")
    parser.add_argument("--link-delay", default="1.4+0.6", metavar="MS[+JITTER]")
    add_program_option(parser)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        enter_own_network()
        print(machine(), file=sys.stderr)
        with tempfile.TemporaryDirectory(prefix="myelin-sensor-") as folder:
            figures = measure(options, options.noise, Path(folder))
        print(options.noise, *(f"{name}={value}" for name, value in figures.items()))
    except (BenchmarkError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"sensor_path.py: {error}")
    except KeyboardInterrupt:
        sys.exit("sensor_path.py: interrupted")


if __name__ == "__main__":
    main()
