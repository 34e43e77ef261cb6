"""What the benchmarks share: the myelin program, its workloads, and the machine that it runs on."""

import argparse
import os
import platform
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO

HERE = Path(__file__).resolve().parent

Figures = dict[str, object]
Process = subprocess.Popen[str]
Start = Callable[..., Process]


class BenchmarkError(Exception):
    """A command failed, or the record is wrong."""


@dataclass(frozen=True)
class Program:
    path: Path

    def command(self, *arguments: object) -> list[str]:
        return [str(self.path), *map(str, arguments)]

    def output(self, *arguments: object) -> str:
        """Runs a command to its end. If this process is interrupted, the command gets to stop its nodes."""
        with subprocess.Popen(self.command(*arguments), stdout=subprocess.PIPE, text=True) as process:
            try:
                output = process.communicate()[0]
            finally:
                process.terminate()
                process.wait()
        if process.returncode != 0:
            raise BenchmarkError(f"myelin {arguments[0]} exited with status {process.returncode}\n{output}")
        return output

    @contextmanager
    def background(self, ending: signal.Signals, errors: IO[str] | None = None) -> Iterator[Start]:
        """Gives a function that starts a command. Those that are left at the end get that signal."""
        with ExitStack() as stack:

            def start(*arguments: object) -> Process:
                process = subprocess.Popen(
                    self.command(*arguments), stdout=subprocess.PIPE, stderr=errors, text=True
                )
                stack.enter_context(process)
                stack.callback(process.send_signal, ending)
                return process

            yield start


def await_folder(runner: Process, run: Path) -> None:
    """Until the run can be read, or its command has ended."""
    while runner.poll() is None and not (run / "run.json").exists():
        time.sleep(0.005)


def add_program_option(parser: argparse.ArgumentParser) -> None:
    def program(path: str) -> Program:
        if not (os.path.isfile(path) and os.access(path, os.X_OK)):
            raise argparse.ArgumentTypeError(f"{path} is not a program: run `make build`, or give --myelin")
        return Program(Path(path).resolve())

    parser.add_argument(
        "--myelin", type=program, default=str(HERE.parent / "build" / "myelin"), metavar="PATH"
    )


def count(text: str) -> int:
    if not text.isdecimal():
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number")
    return int(text)


def workload(
    kind: str,
    neurons: int = 200_000,
    brains: int = 1,
    seed: int = 1,
    plastic: bool = False,
    rule: str = "multiplicative",
) -> str:
    """A model's text. If make_model.py refuses the sizes, this process exits as it did."""
    sizes = [f"--neurons={neurons}", f"--brains={brains}", f"--seed={seed}"]
    command = [
        sys.executable,
        str(HERE / "make_model.py"),
        kind,
        *sizes,
        *(["--plastic", f"--rule={rule}"] if plastic else []),
    ]
    made = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if made.returncode != 0:
        sys.exit(made.returncode)
    return made.stdout


def machine() -> str:
    processors = Path("/proc/cpuinfo").read_text()
    processor = re.search(r"cpu family\s*: (\d+)\n.*\nmodel name\s*: (.*)", processors)
    memory_gib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
    name = f"{processor[2]} (family {processor[1]})" if processor else platform.machine()
    name += " with AVX-512" if "avx512f" in processors else " without AVX-512"
    return f"{name}, {len(os.sched_getaffinity(0))} cores, {memory_gib:.0f} GiB"
