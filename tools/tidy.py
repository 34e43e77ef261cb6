"""tidy.py BUILD JOBS: runs clang-tidy on every unit, the largest first, so that none is left to run alone."""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def size_of(unit: Path) -> int:
    """A target's unit only includes its sources."""
    sources = re.findall(r'^#include "(/.+)"', unit.read_text(), re.M)
    return sum(Path(file).stat().st_size for file in [unit, *sources])


def main(build: str, jobs: str) -> int:
    def passes(unit: Path) -> bool:
        result = subprocess.run(
            ["clang-tidy-19", "-p", build, "--quiet", unit], capture_output=True, text=True
        )
        if result.returncode != 0:
            print(unit, result.stdout, result.stderr, sep="\n", flush=True)
        return result.returncode == 0

    units = {Path(entry["file"]) for entry in json.loads(Path(build, "compile_commands.json").read_text())}
    with ThreadPoolExecutor(int(jobs)) as pool:
        passed = sum(pool.map(passes, sorted(units, key=size_of, reverse=True)))
    print(f"clang-tidy: {passed} of {len(units)} units pass")
    return int(passed < len(units))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
