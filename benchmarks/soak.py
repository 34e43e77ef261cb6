#!/usr/bin/env python3
"""Hurts a shared cluster for an hour, while a reduced `lab` steers the rover beside two unpaced runs.

Every 30 s a node is killed, paused, cut off, drained or added. Halfway, a zone is lost with its disks.
The fault tests' recorder and checker judge what the clients got, and soak_judge.py prints what it cost.
Start it under `taskset` with 8 cores: the paced run keeps those, and all else goes to the others.
An hour needs 16 GB of disk, and some 50 GB of memory for the checker.
Exit status: 0 if every promise held, 1 if one did not or a command failed, 2 for bad options.
"""

import argparse
import multiprocessing
import os
import random
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count as numbers
from itertools import cycle
from pathlib import Path

from bare_host import BareHost
from failover import Status, await_repairs, await_status, role_of, status
from local_cluster import LocalCluster, enter_own_network
from long_run import resident_mb
from program import HERE, BenchmarkError, Program, add_program_option, await_folder, count, machine, workload
from soak_logs import note

FAULT_TESTS = HERE.parent / "tests" / "faults"
NODES, PACED_NODES, ZONES, WIRE_MBIT = 15, 6, 3, 1000
REGIONS = {"retina0", "thalamus0", "thalamus1", "visual0", "visual1", "hippocampus0", "cerebellum0", "motor0"}
FAULTS = ["kill", "pause", "cut", "drain", "add"]
ROLES = ["leader", "holder", "member", "holder", "member", "leader", "outsider"]
LOST_ZONE, ZONE_AWAY_S = "z2", 20
SURVIVORS = {0, 1}  # only paused and cut, so that a leak has the whole run in which to show
LONGEST_COMMAND_S = 300
WATCH_GAP_S = 2
NOTICEABLE_GAP_S = 0.01
REPLAY_GAP_S = 20
NEIGHBOUR_NEURONS, NEIGHBOUR_TICKS = 10_000, 40_000
LOWEST_PRIORITY = 19


def split_cores() -> tuple[set[int], set[int]]:
    """The paced run has the cores that this script was given, and all else has the machine's others."""
    given = os.sched_getaffinity(0)
    return given, set(range(os.cpu_count() or 1)) - given or given


def on_cores(cores: set[int], command: list[str]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]


def index_of(node: Status) -> int:
    return int(node["name"].removeprefix("n"))


def paced_model(neurons: int, seed: int) -> str:
    """Some of `lab`, and the fault tests' witness circuit, whose spikes the checker predicts by itself."""
    script = f"import witness; print(witness.circuit({[f'n{index}' for index in range(PACED_NODES)]}))"
    circuit = subprocess.check_output([sys.executable, "-c", script], cwd=FAULT_TESTS, text=True)
    tables = re.split(r"\n(?=\[\[(?!module\.))", workload("lab", neurons, seed=seed))
    kept = (table for table in tables if set(re.findall(r'= "([a-z]+\d+)', table)) <= REGIONS)
    return "\n".join(kept) + circuit


def watch_actuator(myelin: Program, folder: Path) -> None:
    """For a process of its own. Another thread writes, so that a slow disk is not taken for a gap."""
    client = Program(myelin.path.with_name("recording_client"))
    with client.background(signal.SIGKILL) as start, ThreadPoolExecutor(1) as writer:
        values, last = start(folder / "run", "--actuator=wheels").stdout, float("inf")
        for line in values or []:
            now = time.monotonic()
            if now - last > NOTICEABLE_GAP_S:
                writer.submit(note, folder, "gaps", time=now, s=now - last, tick=int(line.split(",")[1]))
            last = now


class Soak:
    def __init__(self, myelin: Program, folder: Path, cluster: LocalCluster, seed: int) -> None:
        self.paced_cores, self.other_cores = split_cores()
        self.myelin, self.folder, self.cluster = myelin, folder, cluster
        self.run, self.replay = folder / "run", folder / "replay"
        self.draw = random.Random(seed)
        self.new_indices = numbers(NODES)
        self.over = threading.Event()

    def attempt(self, *arguments: object, nice: int = 0) -> str | None:
        """A command's output. A failure is written down, and the soak goes on."""
        limits = ["nice", f"-{nice}", "timeout", "--foreground", str(LONGEST_COMMAND_S)]
        limited = on_cores(self.other_cores, [*limits, *self.myelin.command(*arguments)])
        done = subprocess.run(limited, capture_output=True, text=True)
        if done.returncode == 0:
            return done.stdout
        command = " ".join(map(str, arguments))
        note(self.folder, "failures", command=command, status=done.returncode, error=done.stderr[-1000:])
        return None

    # Faults

    def victim(self, fault: str, role: str, now: Status) -> tuple[int, str]:
        """A node with that role, or else any that the paced run needs, and its role."""
        roles = {index_of(node): role_of(node) for node in now["nodes"] if node["modules"] or node["roles"]}
        allowed = sorted(self.cluster.zones.keys() - (SURVIVORS if fault in ("kill", "drain") else set()))
        suitable = [index for index in allowed if roles.get(index, "outsider") == role]
        index = self.draw.choice(suitable or [index for index in allowed if index in roles])
        return index, roles.get(index, "outsider")

    def drain(self, index: int) -> None:
        if self.attempt("cluster", "drain", self.cluster.file, f"n{index}") is not None:
            self.cluster.remove(index)
            self.attempt("cluster", "up", self.cluster.file)

    def add(self) -> None:
        zones = list(self.cluster.zones.values())
        self.cluster.add(next(self.new_indices), min(zones, key=zones.count))
        time.sleep(1)  # without a launch template, `up` expects the node to be listening
        self.attempt("cluster", "up", self.cluster.file)

    def lose_zone(self) -> None:
        lost = [index for index, zone in self.cluster.zones.items() if zone == LOST_ZONE]
        for step in (self.cluster.lose, self.cluster.destroy):
            for index in lost:
                step(index)
        time.sleep(ZONE_AWAY_S)
        for index in lost:
            self.cluster.start_node(index)

    def strike(self, fault: str, role: str) -> None:
        now = status(self.myelin, self.run)
        index, role = (None, "-") if fault in ("add", "zone") else self.victim(fault, role, now)
        began = time.monotonic()
        if index is None:
            (self.add if fault == "add" else self.lose_zone)()
        else:
            (self.drain if fault == "drain" else getattr(self.cluster, fault))(index)
        facts = {"fault": fault, "role": role, "node": index, "tick": now["tick"], "before": now["degraded"]}
        note(self.folder, "faults", time=began, s=time.monotonic() - began, **facts)

    def hurt(self, seconds: int, gap_s: int) -> None:
        """A fault waits for the last one to be mended, but for no more than another gap."""
        began = time.monotonic()
        due, zone_due = began + gap_s, began + seconds / 2
        faults, roles = cycle(FAULTS), cycle(ROLES)
        while due < began + seconds - gap_s / 2:
            time.sleep(max(due - time.monotonic(), 0))
            await_status(self.myelin, self.run, self.mended, gap_s)
            due = time.monotonic() + gap_s
            if time.monotonic() >= zone_due:
                zone_due = float("inf")
                self.strike("zone", "-")
            else:
                self.strike(next(faults), next(roles))
            due = max(due, time.monotonic())
        time.sleep(max(began + seconds - time.monotonic(), 0))

    def mended(self, now: Status) -> bool:
        gone = (f"node {node['name']}:" for node in now["nodes"] if index_of(node) not in self.cluster.zones)
        excused = tuple(gone)
        return all(line.startswith(excused) for line in now["degraded"]) and not now["short_of_copies"]

    # What goes on beside the faults

    def schedule(self, thread: int, paced: bool) -> None:
        # The other threads keep their priority, since the paced run may take an idle node at any moment.
        if Path(f"/proc/{thread}/comm").read_text().startswith("compute"):
            os.setpriority(os.PRIO_PROCESS, thread, 0 if paced else LOWEST_PRIORITY)
        os.sched_setaffinity(thread, self.paced_cores if paced else self.other_cores)

    def watch(self, command_pid: int) -> None:
        """Notes the memory and the load, and lets the paced run's nodes go before the others."""
        while not self.over.wait(WATCH_GAP_S):
            now = status(self.myelin, self.run)
            own = {index_of(node): node for node in now["nodes"]}
            nodes = {}
            for index in list(self.cluster.zones):
                with suppress(OSError, KeyError):  # it is down, or not up yet
                    pid = self.cluster.pid(index)
                    for thread in os.listdir(f"/proc/{pid}/task"):
                        self.schedule(int(thread), paced=index in own)
                    held = len(own[index]["modules"]) if index in own else None
                    nodes[f"n{index}"] = {"pid": pid, "mb": resident_mb(pid), "modules": held}
            nodes["command"] = {"pid": command_pid, "mb": resident_mb(command_pid), "modules": None}
            ticks = {"tick": now["tick"], "saved": now["saved_ticks"], "late": now["overrun_ticks"]}
            note(self.folder, "samples", load=os.getloadavg()[0], processes=nodes, **ticks)

    def run_neighbours(self, name: str) -> None:
        """Repeats one unpaced run, so each must give the same digest."""
        options = ["--cluster", self.cluster.file, "--nodes=3", "--wait", "--pace=off", "--copies=1"]
        options += [f"--ticks={NEIGHBOUR_TICKS}", f"--name={name}"]
        for number in numbers():
            if self.over.is_set():
                return
            began, out = time.monotonic(), self.folder / f"{name}-{number}"
            model = self.folder / "neighbour.toml"
            if self.attempt("run", model, "--out", out, *options, nice=LOWEST_PRIORITY) is None:
                self.over.wait(WATCH_GAP_S)
            elif digest := self.attempt("digest", out, nice=LOWEST_PRIORITY):
                note(self.folder, "neighbours", s=time.monotonic() - began, digest=digest.strip())
                self.attempt("delete", out, "--yes")

    def keep_replaying(self) -> None:
        """A replay follows the run, so that it is whole soon after the end."""
        first = ["replay", self.run, "--out", self.replay, "--copies=1", "--threads=1"]
        while not self.over.wait(REPLAY_GAP_S):
            command = ["resume", self.replay] if self.replay.exists() else [*first, "--no-default-snapshots"]
            ticks = status(self.myelin, self.run)["saved_ticks"]
            self.attempt(*command, f"--ticks={ticks}", nice=LOWEST_PRIORITY)


def script(path: Path, myelin: Program, *arguments: object) -> list[str]:
    command = [sys.executable, str(path), f"--myelin={myelin.path}", *map(str, arguments)]
    return on_cores(split_cores()[1], command)


def soak(options: argparse.Namespace, stack: ExitStack) -> bool:
    myelin, folder = options.myelin, options.out.resolve()
    folder.mkdir(parents=True)
    (folder / "model.toml").write_text(paced_model(options.neurons, options.seed))
    (folder / "neighbour.toml").write_text(workload("region", NEIGHBOUR_NEURONS, seed=options.seed))
    errors = stack.enter_context((folder / "log").open("w"))
    start = stack.enter_context(myelin.background(signal.SIGKILL, errors))
    cluster = LocalCluster(myelin, folder, stack, errors)
    cluster.start(NODES, 1, WIRE_MBIT, ZONES, shared=True)
    this = Soak(myelin, folder, cluster, options.seed)
    run, history = this.run, folder / "history"
    if options.history:
        options.history.mkdir(parents=True)
        history.symlink_to(options.history.resolve())

    # It is stopped before its end, which only has to outlast the last fault.
    flags = [
        "--rover",
        f"--nodes={PACED_NODES}",
        f"--ticks={(options.seconds + 2 * LONGEST_COMMAND_S) * 1000}",
    ]
    runner = start("run", folder / "model.toml", "--out", run, "--cluster", cluster.file, *flags)
    await_folder(runner, run)
    await_status(myelin, run, lambda now: bool(now["saved_ticks"]), LONGEST_COMMAND_S)
    multiprocessing.Process(target=watch_actuator, args=(myelin, folder), daemon=True).start()
    recording = script(FAULT_TESTS / "recorder.py", myelin, run, history, "--sensor=bits", "--status-gap=3")
    recorder = stack.enter_context(subprocess.Popen(recording))
    stack.callback(recorder.terminate)
    with BareHost(folder), ThreadPoolExecutor() as pool:
        tasks = [pool.submit(this.watch, runner.pid), pool.submit(this.keep_replaying)]
        tasks += [pool.submit(this.run_neighbours, name) for name in ("left", "right")]
        try:
            this.hurt(options.seconds, options.gap)
        finally:
            this.over.set()
        tasks[0].result()  # since it asks for the status of a live run
        myelin.output("stop", run)
    recorder.wait()
    await_repairs(start, run)
    held = subprocess.run(script(HERE / "soak_judge.py", myelin, folder)).returncode == 0
    if options.stay:
        print(f"the cluster stays up for `nsenter --net --target={os.getpid()}`, until Ctrl-C", flush=True)
        signal.pause()
    for task in tasks:
        task.result()
    return held


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("out", type=Path, help="a new folder, which is kept")
    parser.add_argument("--seconds", type=count, default=3600, help="default %(default)s")
    parser.add_argument("--gap", type=count, default=30, help="seconds between faults (default %(default)s)")
    parser.add_argument("--neurons", type=count, default=1000, help="in each module (default %(default)s)")
    parser.add_argument("--seed", type=count, default=1)
    parser.add_argument("--history", type=Path, help="a new folder elsewhere for that: 9 GB an hour")
    parser.add_argument("--stay", action="store_true", help="leaves the cluster up afterwards")
    add_program_option(parser)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        enter_own_network()
        print(machine(), flush=True)
        with ExitStack() as stack:
            sys.exit(0 if soak(options, stack) else 1)
    except (BenchmarkError, OSError) as error:
        sys.exit(f"soak.py: {error}")
    except KeyboardInterrupt:
        sys.exit("soak.py: interrupted")


if __name__ == "__main__":
    main()
