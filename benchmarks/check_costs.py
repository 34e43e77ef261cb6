#!/usr/bin/env python3
"""Compares what `myelin check` says of each model with a paced run of it. Use a quiet machine.

Options that this script does not know, such as --nodes or --cluster, go to both commands.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

from program import Program, add_program_option


def compare(program: Program, model: Path, ticks: int, copies: int, options: list[str]) -> str:
    options = [*options, "--copies", str(copies)]
    began = time.monotonic()
    checked = json.loads(program.output("check", model, "--json", *options))
    check_s = time.monotonic() - began
    with tempfile.TemporaryDirectory() as folder:
        run = Path(folder) / "run"
        program.output("run", model, "--out", run, "--ticks", ticks, *options)
        report = json.loads(program.output("report", run, "--json"))
    seconds = ticks / 1000
    events = report["synaptic_events"] / seconds
    memory_mb = max(node["memory_bytes"] for node in checked["nodes"].values()) / 1e6
    return (
        f"{model.stem}: check took {check_s:.1f} s, and the first tick {report['startup_s']:.1f} s\n"
        f"  cores     {checked['cores']:9.2f} against {report['cpu_s'] / seconds / copies:9.2f}\n"
        f"  events    {checked['synaptic_events_per_s']:9.3g} against {events:9.3g}\n"
        f"  node's MB {memory_mb:9.0f} against {report['largest_node']['peak_mb']:9.0f}\n"
        f"  {'feasible' if checked['feasible'] else 'not feasible'} at {checked['tick_ms']:.2f} ms a tick, "
        f"against {report['wall_s'] / seconds:.2f} s a second and {report['overrun_ticks']} late ticks"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--models", type=Path, nargs="+", required=True)
    parser.add_argument("--ticks", type=int, default=8000)
    parser.add_argument("--copies", type=int, default=1)
    add_program_option(parser)
    args, options = parser.parse_known_args()
    for model in args.models:
        print(compare(args.myelin, model, args.ticks, args.copies, options), flush=True)


if __name__ == "__main__":
    main()
