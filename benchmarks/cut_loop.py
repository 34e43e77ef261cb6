#!/usr/bin/env python3
"""Times a hop: two nodes have three full regions each, and one loop of 2 ms links crosses between them.

The run is unpaced, so three ticks take one hop. What that takes beyond the added delay is the nodes' own.
"""

import argparse
import contextlib
import io
import json
import random
import tempfile
from pathlib import Path

import make_model
from program import add_program_option, count

SIDES = "ab"
REGIONS_ON_A_NODE = 3


def model(neurons: int) -> str:
    """Each node's first region is in a loop with the other node's, and with its own neighbours."""
    names = [f"{side}{index}" for side in SIDES for index in range(REGIONS_ON_A_NODE)]
    text = io.StringIO()
    with contextlib.redirect_stdout(text):
        for name in names:
            make_model.region(name, neurons, "lab", None)
        for name in names:
            links = []
            for other in names:
                first = [name[1] == "0", other[1] == "0"]
                is_tight = any(first) if name[0] == other[0] else all(first)
                links += [(other, 2 if is_tight else 9)] * 3 * (other != name)
            make_model.project(name, links, neurons, random.Random(1))
    pinned = text.getvalue()
    for name in names:
        pinned = pinned.replace(
            f'name = "{name}"\n', f'name = "{name}"\nnodes = ["node{SIDES.index(name[0])}"]\n'
        )
    return pinned


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--neurons", type=count, default=200_000)
    parser.add_argument("--threads", type=count, default=7)
    parser.add_argument("--ticks", type=count, default=3000)
    parser.add_argument("--delay", type=float, default=2.5, help="ms, one way")
    add_program_option(parser)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        path, run = Path(folder, "model.toml"), Path(folder, "run")
        path.write_text(model(options.neurons))
        fixed = ["--nodes", "3", "--copies", "1", "--split", "off", "--pace", "off", "--stay"]
        chosen = ["--threads", options.threads, "--ticks", options.ticks, "--link-delay", options.delay]
        options.myelin.output("run", path, "--out", run, *fixed, *chosen)
        report = json.loads(options.myelin.output("report", run, "--json"))
    hop_ms = 3000 * report["wall_s"] / report["ticks"]
    print(
        f"{hop_ms - options.delay:.3f} ms of a hop are the nodes' own; a region's tick takes "
        f"{report['hop_thread_time_ms']['median']:.2f} ms of thread time; "
        f"{report['messages'] / report['ticks']:.1f} messages a tick"
    )


if __name__ == "__main__":
    main()
