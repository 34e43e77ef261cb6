#!/usr/bin/env python3
"""How many million spikes a second `read_bench` reads: from a local run's disks, and from four nodes."""

import argparse
import subprocess
import tempfile
import time
from pathlib import Path

MODULE = """[[module]]
name = "m{}"
population = [{{name = "p", size = 200000, cell = "SpikeSourcePoisson", params = {{rate = 4.2}}}}]
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("myelin", type=lambda path: Path(path).resolve())
    parser.add_argument("read_bench", type=lambda path: Path(path).resolve())
    parser.add_argument("--modules", type=int, default=100, help="400 fire as a mouse does")
    parser.add_argument("--ticks", type=int, default=8192)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:

        def call(*words: object) -> str:
            return subprocess.check_output(list(map(str, words)), cwd=folder, text=True)

        def rate(run: str, *options: str) -> float:
            common = ["--ticks", arguments.ticks, "--pace", "off", "--copies", 1, "--split", "off", "--even"]
            call(arguments.myelin, "run", "model.toml", "--out", run, *common, *options)
            spikes, seconds = call(arguments.read_bench, run).split()
            return int(spikes) / float(seconds) / 1e6

        Path(folder, "model.toml").write_text("".join(map(MODULE.format, range(arguments.modules))))
        from_disks = rate("local")
        call(arguments.myelin, "keygen", "key")
        entries = (
            f'[[node]]\nname = "n{n}"\naddress = "127.56.1.{n + 1}:7610"\nthreads = 6\n' for n in range(4)
        )
        Path(folder, "cluster.toml").write_text('key_file = "key"\nexclusive = true\n' + "".join(entries))
        start = [arguments.myelin, "node", "--cluster", "cluster.toml"]
        nodes = [
            subprocess.Popen([*start, "--name", f"n{n}", "--data", f"n{n}"], cwd=folder) for n in range(4)
        ]
        try:
            time.sleep(1)
            from_nodes = rate("remote", "--cluster", "cluster.toml")
        finally:
            for node in nodes:
                node.kill()
                node.wait()
    print(f"{from_disks:.0f} from disks, {from_nodes:.0f} from nodes")


if __name__ == "__main__":
    main()
