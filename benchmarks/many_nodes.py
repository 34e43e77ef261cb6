#!/usr/bin/env python3
"""Runs a tiny module for each of many nodes on this machine, to show what grows with their number.

The programs get a slowed clock, from `ninja -C build slow_clock`. All times and rates are by that clock,
so they are what machines that many times faster would show. Figures of nodes are the median and the most.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster
from program import BenchmarkError, Process, Program, add_program_option, count, machine

Status = dict[str, Any]
ENDLESS = 10**7
PATIENCE_S = 30
SENSOR = '[[sensor]]\nname = "s"\nto = "m0"\nchannels = 1\ndeadline = 5\ndelay = 20\n'


def ring(modules: int) -> str:
    """Each module is on two neighbouring nodes, and feeds two others."""
    text = ""
    for index in range(modules):
        text += f'[[module]]\nname = "m{index}"\nnodes = ["n{index}", "n{index ^ 1}"]\n'
        text += (
            '[[module.population]]\nname = "p"\nsize = 8\ncell = "IF_curr_exp"\nparams = { i_offset = 1.0 }\n'
        )
        for step in (2, 6):
            text += f'[[projection]]\nfrom = "m{index}"\nto = "m{(index + step) % modules}"\n'
            text += 'connect = "one_to_one"\nweight = 0.1\ndelay = 100\n'
    return text


def slow_the_clock(parser: argparse.ArgumentParser, divisor: int) -> None:
    """For the programs that are started from now on. They need a cache of their own for what they measure."""
    library = Path(__file__).resolve().parents[1] / "build" / "tests" / "libslow_clock.so"
    if not library.exists() or divisor == 0:
        parser.error(f"it takes {library}, and a divisor from 1")
    os.environ.update(LD_PRELOAD=str(library), MYELIN_CLOCK_DIVISOR=str(divisor))


def usage(pid: int) -> tuple[float, float]:
    """Its processor time in true seconds, and how often its threads have been given a core."""
    threads = [file.read_text().split() for file in Path(f"/proc/{pid}/task").glob("*/schedstat")]
    return sum(int(each[0]) for each in threads) / 1e9, sum(int(each[2]) for each in threads)


def sockets(pid: int) -> int:
    found = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):  # closed meanwhile
            found += os.readlink(descriptor).startswith("socket:")
    return found


def private_mb(pid: int) -> float:
    _, resident, shared = map(int, Path(f"/proc/{pid}/statm").read_text().split()[:3])
    return (resident - shared) * os.sysconf("SC_PAGESIZE") / 1e6


class Trial:
    def __init__(self, myelin: Program, nodes: int, divisor: int, folder: Path, stack: ExitStack) -> None:
        self.myelin, self.nodes, self.divisor = myelin, nodes, divisor
        self.run, self.model = folder / "run", folder / "model.toml"
        self.errors = stack.enter_context((folder / "stderr.txt").open("a"))
        self.cluster = LocalCluster(myelin, folder, stack, self.errors)
        self.cluster.start(nodes, 1, None)
        self.pids = [self.cluster.pid(index) for index in range(nodes)]
        # All at once: one by one, the others would go on repairing the run.
        for index in range(nodes):
            stack.callback(self.cluster.lose, index)
        self.start = stack.enter_context(myelin.background(signal.SIGKILL, self.errors))

    def now(self) -> float:
        return time.monotonic() / self.divisor

    def show(self, what: str, *figures: float) -> None:
        print(f"{self.nodes:4} nodes  {what:34}", *(f"{figure:9.4g}" for figure in figures), flush=True)

    def show_spread(self, what: str, figures: Iterable[float]) -> None:
        each = list(figures)
        self.show(what, statistics.median(each), max(each))

    def ask(self, *arguments: object) -> str:
        command = self.myelin.command(*arguments)
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=self.errors, text=True).stdout

    def await_run(self, command: Process, reached: Callable[[], object]) -> None:
        deadline = self.now() + PATIENCE_S
        while not reached():
            if command.poll() is not None or self.now() > deadline:
                raise BenchmarkError(Path(self.errors.name).read_text()[-2000:])
            time.sleep(0.01 * self.divisor)

    def status(self) -> Status:
        return dict(json.loads(self.ask("status", self.run, "--json") or "{}"))

    def log(self) -> str:
        file = self.run / "run.log"
        return file.read_text() if file.exists() else ""

    def launch(self, *arguments: object) -> Process:
        began = self.now()
        command = self.start(*arguments)
        self.await_run(command, (self.run / "startup.json").exists)
        self.show(f"{arguments[0]}, to the first tick, s", self.now() - began)
        return command

    def show_load(self) -> None:
        time.sleep(self.divisor / 2)
        began, before = self.now(), [usage(pid) for pid in self.pids]
        time.sleep(self.divisor)
        span, after = self.now() - began, [usage(pid) for pid in self.pids]
        for index, what in enumerate(("cores", "wake-ups a second")):
            self.show_spread(what, ((new[index] - old[index]) / span for old, new in zip(before, after)))
        self.show_spread("sockets", map(sockets, self.pids))
        self.show_spread("MB", map(private_mb, self.pids))

    def time_command(self, *arguments: object) -> None:
        began = self.now()
        self.myelin.output(*arguments)
        self.show(f"{arguments[0]}, s", self.now() - began)

    def time_failover(self, command: Process) -> None:
        """From the death of a node that is no member until its modules have two copies that compute."""
        nodes = self.status()["nodes"]
        victim = next(index for index in range(self.nodes // 2, self.nodes) if not nodes[index]["roles"])
        began = self.now()
        self.cluster.lose(victim)
        self.await_run(command, lambda: f" n{victim} failed" in self.log())
        self.show("failover: verdict, s", self.now() - began)

        def replaced() -> bool:
            others = [node for node in self.status()["nodes"] if node["name"] != f"n{victim}"]
            return sum(f"m{victim}" in node["modules"] for node in others) >= 2

        self.await_run(command, replaced)
        self.show("failover: two copies, s", self.now() - began)

    def measure(self, paced: bool) -> None:
        self.model.write_text(ring(self.nodes) + ("" if paced else SENSOR))
        options = (
            "--ticks",
            ENDLESS,
            "--pace",
            "on" if paced else "lockstep",
            "--cluster",
            self.cluster.file,
        )
        command = self.launch("run", self.model, "--out", self.run, *options)
        self.show_load()
        self.time_command("status", self.run)
        self.time_command("stop", self.run)
        command.wait()
        if paced:
            report = json.loads(self.myelin.output("report", self.run, "--json"))
            mean = 2 * report["messages"] / self.nodes / report["ticks"]
            self.show("messages a tick, mean and most", mean, report["busiest_node"]["messages_a_tick"])
        self.show("changes of leader", Path(self.errors.name).read_text().count(" leads from") - 1)
        (self.run / "startup.json").unlink()
        command = self.launch("resume", self.run)
        time.sleep(self.divisor / 2)
        self.show("false verdicts", self.log().count(" failed"))
        self.time_failover(command)
        self.show_spread("sockets at the end", map(sockets, self.pids))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=count, nargs="+", default=[40, 400], help="even numbers from 8")
    parser.add_argument("--slower", type=count, default=8, help="the clock's divisor")
    parser.add_argument("--paced", action="store_true", help="instead of waiting for a step in lock-step")
    add_program_option(parser)
    options = parser.parse_args()
    if any(nodes < 8 or nodes % 2 for nodes in options.nodes):
        parser.error("it takes even numbers of nodes from 8")
    slow_the_clock(parser, options.slower)
    print(machine(), flush=True)
    for nodes in options.nodes:
        with tempfile.TemporaryDirectory(prefix="myelin-benchmark-") as scratch, ExitStack() as stack:
            os.environ["XDG_CACHE_HOME"] = scratch
            Trial(options.myelin, nodes, options.slower, Path(scratch), stack).measure(options.paced)


if __name__ == "__main__":
    main()
