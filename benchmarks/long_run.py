#!/usr/bin/env python3
"""Runs a small brain unpaced for an hour's ticks, with the rover in lock-step, to show what grows.

It prints each node's memory and disk as the run goes. Early and late in the run it kills a member of the
input log and times its return, and then stops the run and times `resume`.
"""

import argparse
import io
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import redirect_stdout, suppress
from pathlib import Path
from typing import Any

import make_model
from program import BenchmarkError, Program, add_program_option, machine

MODULES = ["retina0", "visual0", "visual1", "motor0"]
ROWS = 10
PROBE_TICKS = 2000  # saved after a restart or a resume, to show that the run goes on

Status = dict[str, Any]


def small_brain(neurons: int) -> str:
    """Four of the lab's regions, each linked to the others."""
    with redirect_stdout(io.StringIO()) as text:
        for name in MODULES:
            make_model.region(name, neurons, "lab", plastic=None)
        for name in MODULES:
            targets = [(other, 20) for other in MODULES if other != name]
            make_model.project(name, targets, neurons, random.Random(1))
        eye = '"retina0.out[0:128]"'
        make_model.table("sensor", name='"range"', to=eye, channels=32, gain=0.05, deadline=5, delay=20)
        make_model.table("actuator", name='"wheels"', from_='"motor0.out"', channels=2, tau=30.0)
    return text.getvalue()


def resident_mb(pid: int) -> float:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") / 1e6


def disk_mb(folder: Path, pattern: str) -> float:
    size = 0
    for file in folder.glob(pattern):
        with suppress(FileNotFoundError):  # pruned meanwhile
            size += file.stat().st_size if file.is_file() else 0
    return size / 1e6


class LongRun:
    def __init__(self, myelin: Program, folder: Path, *arguments: object) -> None:
        self.myelin, self.folder = myelin, folder
        self.process = self.launch("run", *arguments, "--out", folder)

    def launch(self, *arguments: object) -> subprocess.Popen[bytes]:
        return subprocess.Popen(self.myelin.command(*arguments), stderr=subprocess.DEVNULL)

    def wait_for(self, reached: Callable[[Status], bool], pause: float = 0.01) -> Status:
        while self.process.poll() is None:
            answer = subprocess.run(self.myelin.command("status", self.folder, "--json"), capture_output=True)
            if answer.returncode == 0 and reached(status := json.loads(answer.stdout)):
                return dict(status)
            time.sleep(pause)
        raise BenchmarkError(f"the run ended early:\n{(self.folder / 'run.log').read_text()[-1000:]}")

    def saved(self, ticks: int, pause: float = 0.01) -> Status:
        return self.wait_for(lambda status: status["saved_ticks"] >= ticks, pause)

    def show(self, status: Status) -> None:
        memory = " ".join(f"{resident_mb(node['pid']):5.1f}" for node in status["nodes"])
        record, inputs, *logs = (
            disk_mb(self.folder / "nodes", f"*/*/{part}/**/*")
            for part in ("record/[0-9]*", "record/inputs", "module-log", "input-log")
        )
        print(
            f"{status['saved_ticks']:9} ticks: nodes {memory} MB,"
            f" command {resident_mb(self.process.pid):.1f} MB;"
            f" disks: record {record:.0f} MB, inputs {inputs:.0f} MB, both logs {sum(logs):.1f} MB",
            flush=True,
        )

    def time_recovery(self, what: str, began: float, ticks: int) -> None:
        self.saved(ticks + PROBE_TICKS)
        saving = time.perf_counter() - began
        self.wait_for(lambda status: not status["degraded"] and not status["short_of_copies"])
        whole = time.perf_counter() - began
        print(
            f"  {what}: {PROBE_TICKS} more ticks in {saving:.2f} s, all checked in {whole:.2f} s", flush=True
        )

    def disturb(self, status: Status) -> None:
        victim = next(node for node in status["nodes"] if node["roles"] == ["input_log"])
        os.kill(victim["pid"], signal.SIGKILL)
        self.time_recovery("restart", time.perf_counter(), self.saved(0)["saved_ticks"])
        self.stop()
        ticks = json.loads(self.myelin.output("status", self.folder, "--json"))["saved_ticks"]
        self.process = self.launch("resume", self.folder)
        began = time.perf_counter()
        self.wait_for(lambda status: status["phase"] == "running")
        print(f"  resume: running in {time.perf_counter() - began:.2f} s")
        # A rover in lock-step first drives its whole way again.
        self.time_recovery("resume", began, ticks)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--ticks", type=int, default=3_600_000)
    parser.add_argument("--neurons", type=int, default=1000, help="in each of the four modules")
    add_program_option(parser)
    options = parser.parse_args()
    print(machine(), flush=True)
    with tempfile.TemporaryDirectory(prefix="myelin-benchmark-") as scratch:
        model, folder = Path(scratch) / "model.toml", Path(scratch) / "run"
        model.write_text(small_brain(options.neurons))
        arguments = ["--ticks", options.ticks, "--pace", "off", "--threads", 1, "--rover"]
        run = LongRun(options.myelin, folder, model, *arguments)
        try:
            # The memory in between is that of processes which live for nine tenths of the run.
            for row in range(ROWS):
                status = run.saved(options.ticks * (2 * row + 1) // (2 * ROWS), pause=1)
                run.show(status)
                if row in (0, ROWS - 1):
                    run.disturb(status)
            run.process.wait()
        finally:
            run.stop()
        print(options.myelin.output("verify", folder), end="")
        report = json.loads(options.myelin.output("report", folder, "--json"))
        record = disk_mb(folder / "nodes", "*/*/record/[0-9]*/**/*") * 1e6 / 2 / report["spikes"]
        print(f"{report['ticks']} ticks in {report['wall_s']:.0f} s, {record:.2f} bytes a spike in each copy")


if __name__ == "__main__":
    main()
