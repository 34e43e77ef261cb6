#!/usr/bin/env python3
"""Times runs that messages and fixed costs decide, and prints a line for each. Costs are measured afresh.

regions  six full regions in loops of 2 ms, unpaced
fixed    `lab` of 2,000 neurons a module, in real time
lab      the same unpaced, with long links
tight    and so for `tight`
full     `lab` of 20,000 in real time, with the rover, which nearly fills 16 threads of a Zen 3
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from program import HERE, Program, add_program_option, workload

FAR = "--nodes 8 --threads 2 --even --pace off --stay --link-delay 2+0.5 --ticks 2000"
OPTIONS = {
    "regions": "--nodes 3 --threads 3 --copies 1 --even --split off --pace off --stay "
    "--link-delay 1.4 --ticks 1500",
    "fixed": "--nodes 5 --threads 2 --link-delay 0.3+0.2 --ticks 4000",
    "lab": FAR,
    "tight": FAR,
    "full": "--nodes 10 --threads 2 --compute-nodes 8 --link-delay 0.8+0.6 --rover --ticks 5000",
}


def model_of(case: str, seed: int) -> str:
    if case != "regions":
        neurons = 20_000 if case == "full" else 2000
        return workload("tight" if case == "tight" else "lab", neurons, seed=seed)
    command = [sys.executable, str(HERE / "few_regions.py"), "6", f"--seed={seed}"]
    return subprocess.check_output(command, text=True)


def time_case(myelin: Program, case: str, seed: int, folder: Path) -> str:
    os.environ["XDG_CACHE_HOME"] = str(folder / "cache")
    model, run = folder / "model.toml", folder / "run"
    model.write_text(model_of(case, seed))
    myelin.output("run", model, "--out", run, *OPTIONS[case].split())
    report = json.loads(myelin.output("report", run, "--json"))
    ticks = report["ticks"]
    return (
        f"{case} {1000 * report['wall_s'] / ticks:.3f} s/s, {1000 * report['cpu_s'] / ticks:.2f} cores, "
        f"{report['messages'] / ticks:.1f} messages, {report['overrun_ticks']} late, "
        f"{myelin.output('digest', run).strip()[-6:]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=list(OPTIONS))
    parser.add_argument("--seed", type=int, default=1)
    add_program_option(parser)
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory() as folder:
            print(time_case(options.myelin, case, options.seed, Path(folder)), flush=True)


if __name__ == "__main__":
    main()
