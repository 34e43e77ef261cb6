#!/usr/bin/env python3
"""A run on four nodes whose disks hold a fraction of its record.

Each disk is a tmpfs, so it needs root. Options after `--` go to `myelin run`, and ARCHIVE among them stands
for a folder on the usual disk. It prints how many times the disks' size the run's two copies are, how long
ticks took to become readable, and the fullest that a disk has been.
"""

import argparse
import contextlib
import json
import shutil
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

NODES = 4
CHUNK_TICKS = 4096


@contextlib.contextmanager
def node_on_tmpfs(myelin: str, folder: Path, name: str, megabytes: int) -> Iterator[Path]:
    disk = folder / name
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", disk], check=True)
    command = [myelin, "node", "--cluster", "cluster.toml", "--name", name, "--data", str(disk)]
    with (folder / f"{name}.log").open("w") as log:
        node = subprocess.Popen(command, cwd=folder, stderr=log)
    try:
        yield disk
    finally:
        node.kill()
        node.wait()
        subprocess.run(["umount", disk], check=True)


def measure(arguments: argparse.Namespace, folder: Path, disks: list[Path]) -> None:
    def output(*words: str) -> str:
        return subprocess.run([arguments.myelin, *words], cwd=folder, capture_output=True, text=True).stdout

    (folder / "ARCHIVE").mkdir()
    options = ["--out", "run", "--cluster", "cluster.toml", "--ticks", str(arguments.ticks), *arguments.run]
    run = subprocess.Popen([arguments.myelin, "run", arguments.model.resolve(), *options], cwd=folder)
    fullest = 0.0
    while run.poll() is None:
        fullest = max(fullest, *(usage.used / usage.total for usage in map(shutil.disk_usage, disks)))
        time.sleep(0.05)
    print(output("verify", "run"), end="")
    print(json.dumps(json.loads(output("report", "run", "--json") or "{}").get("publish_lag_ms")))
    # With --keep, the last chunks stand for the others.
    chunks = [*folder.glob("ARCHIVE/*/*/record/*/*/*"), *folder.glob("n*/*/record/[0-9]*/*/*")]
    modules = len({chunk.parents[1].name for chunk in chunks})
    saved = json.loads(output("status", "run", "--json") or "{}").get("saved_ticks") or 0
    written = statistics.fmean(chunk.stat().st_size for chunk in chunks) * modules * (saved // CHUNK_TICKS)
    times = 2 * written / (NODES * arguments.megabytes * 2**20)
    print(f"exit status {run.returncode}; {times:.1f} times the disks; the fullest was at {fullest:.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--myelin", default=str(Path(__file__).resolve().parents[1] / "build" / "myelin"))
    parser.add_argument("model", type=Path)
    parser.add_argument("--megabytes", type=int, default=8, help="of each disk")
    parser.add_argument("--ticks", type=int, default=600_000)
    parser.add_argument("--port", type=int, default=7600)
    parser.add_argument("run", nargs="*")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        subprocess.run([arguments.myelin, "keygen", folder / "key"], check=True)
        nodes = (
            f'[[node]]\nname = "n{node}"\naddress = "127.56.0.{node + 1}:{arguments.port}"\nthreads = 1\n'
            for node in range(NODES)
        )
        (folder / "cluster.toml").write_text('key_file = "key"\nexclusive = true\n' + "".join(nodes))
        disks = [
            stack.enter_context(node_on_tmpfs(arguments.myelin, folder, f"n{node}", arguments.megabytes))
            for node in range(NODES)
        ]
        time.sleep(1)
        measure(arguments, folder, disks)


if __name__ == "__main__":
    main()
