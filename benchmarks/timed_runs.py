"""Times commands and unpaced runs of the myelin program."""

import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from program import BenchmarkError, Program


@dataclass(frozen=True)
class Cost:
    seconds: float
    peak_mb: float  # of the largest process
    cpu_seconds: float


def measure(command: list[str], isa: str = "") -> Cost:
    """Runs a command to its end, and discards its output."""
    with tempfile.TemporaryFile("w+") as log:
        began = time.perf_counter()
        environment = os.environ | ({"MYELIN_ISA": isa} if isa else {})
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=log, env=environment)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = os.waitstatus_to_exitcode(status)
        if process.returncode != 0:
            log.seek(0)
            raise BenchmarkError(f"{' '.join(command)} exited with status {process.returncode}\n{log.read()}")
        return Cost(
            time.perf_counter() - began, usage.ru_maxrss * 1024 / 1e6, usage.ru_utime + usage.ru_stime
        )


@dataclass(frozen=True)
class TimedRun:
    model: Path
    folder: Path
    cost: Cost
    report: dict[str, Any]

    def per_simulated_second(self, figure: str) -> float:
        return float(self.report[figure] * 1000 / self.report["ticks"])

    @property
    def event_ns(self) -> float:
        """All of the run's time, over its synaptic events."""
        events = self.report["synaptic_events"]
        return float(self.report["wall_s"] * 1e9 / events) if events else float("nan")


@contextmanager
def timed_run(
    myelin: Program, text: str, ticks: int, threads: int = 1, nodes: int = 3, isa: str = ""
) -> Iterator[TimedRun]:
    """One computing copy of whole modules, so that `threads` is all that a module has. Saving is on.

    The run's folder lasts as long as the context.
    """
    with tempfile.TemporaryDirectory(prefix="myelin-benchmark-") as folder:
        model, run = Path(folder) / "model.toml", Path(folder) / "run"
        model.write_text(text)
        options = ["--ticks", ticks, "--threads", threads, "--nodes", nodes, "--pace", "off", "--copies", 1]
        cost = measure(myelin.command("run", model, "--out", run, *options, "--split", "off"), isa)
        yield TimedRun(model, run, cost, json.loads(myelin.output("report", run, "--json")))
