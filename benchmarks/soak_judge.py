#!/usr/bin/env python3
"""Judges the folder of a soak whose cluster is still up, and times what is asked of its long run."""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from program import HERE, BenchmarkError, Program, add_program_option
from soak_figures import by_fault, by_time, print_table
from soak_logs import entries

TABLES = ["spikes", "probes", "actuators", "inputs", "overruns", "events"]
WINDOW_TICKS = 1000
PLACES = [0.03, 0.35, 0.67, 0.99]  # shares of the run's length


def timed(myelin: Program, *arguments: object) -> str:
    began = time.monotonic()
    try:
        myelin.output(*arguments)
    except BenchmarkError:
        return "failed"
    return f"{time.monotonic() - began:.2f}"


def time_commands(myelin: Program, run: Path, ticks: int) -> None:
    places = [round(share * ticks) for share in PLACES]
    print("seconds at ticks", *places)
    for table in TABLES:
        windows = ([f"--from={at}", f"--to={min(at + WINDOW_TICKS, ticks)}"] for at in places)
        print(f"  {table}:", *(timed(myelin, "export", run, table, *window) for window in windows))
    print("  report:", *(timed(myelin, "report", run) for _ in places), flush=True)
    for at in places:
        fork = run.with_name(f"fork-{at}")
        options = [f"--at={at}", f"--ticks={at + 100}", "--pace=off", "--threads=1"]
        print(f"  fork at {at}:", timed(myelin, "fork", run, "--out", fork, *options), flush=True)
        if fork.exists():
            myelin.output("delete", fork, "--yes")


def judge(myelin: Program, folder: Path) -> bool:
    run = folder / "run"
    ticks = json.loads(myelin.output("report", run, "--json"))["ticks"]
    myelin.output("resume", folder / "replay", f"--ticks={ticks}")
    checker = HERE.parent / "tests" / "faults" / "long_checker.py"
    arguments = [checker, run, folder / "history", folder / "replay", f"--myelin={myelin.path}"]
    with subprocess.Popen([sys.executable, *map(str, arguments)]) as checking:
        print(myelin.output("report", run))
        print_table(by_fault(myelin, folder))
        print_table(by_time(folder))
        digests = [each["digest"] for each in entries(folder, "neighbours")]
        print(f"{len(digests)} unpaced runs gave {len(set(digests))} digest")
        failures = entries(folder, "failures")
        for failure in failures:
            print(f"myelin {failure['command']} exited with status {failure['status']}:\n{failure['error']}")
        time_commands(myelin, run, ticks)
        print("  verify:", verified := timed(myelin, "verify", run), flush=True)
    return checking.returncode == 0 and len(set(digests)) == 1 and not failures and verified != "failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    add_program_option(parser)
    options = parser.parse_args()
    sys.exit(0 if judge(options.myelin, options.folder) else 1)


if __name__ == "__main__":
    main()
