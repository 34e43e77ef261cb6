#!/usr/bin/env python3
"""Drives a paced run on five local nodes with cameras, and counts refused samples and elections.

    PYTHONPATH=build/python python benchmarks/cameras.py frames 2      # VGA cameras, 30 frames a second each
    PYTHONPATH=build/python python benchmarks/cameras.py events 30     # million events a second
    PYTHONPATH=build/python python benchmarks/cameras.py silent 100    # sensors that send nothing

The record must equal its replay's.
"""

import argparse
import multiprocessing
import tempfile
import time
from pathlib import Path

import myelin
import numpy as np

PIXELS = 640 * 480
FRAME_TICKS = 33
QUIET_END = 100


def model_of(kind: str, size: int, deadline: int) -> myelin.Model:
    model = myelin.Model(seed=1)
    times = {"deadline": deadline, "delay": deadline + 15}
    if kind == "silent":
        cells = model.module("skin").population("cells", 100, "IF_curr_exp")
        for index in range(size):
            model.sensor(f"sensor{index}", cells, deadline=times["deadline"], delay=times["delay"])
        return model
    for index in range(size if kind == "frames" else 1):
        cell = "SpikeSourcePoisson" if kind == "frames" else "SpikeSourceArray"
        pixels = model.module(f"eye{index}").population("pixels", PIXELS, cell, record=False)
        model.sensor(
            f"sensor{index}",
            pixels,
            kind="rate" if kind == "frames" else "spikes",
            channels=PIXELS,
            gain=0.02 if kind == "frames" else None,
            deadline=times["deadline"],
            delay=times["delay"],
        )
    return model


def film(folder: Path, index: int, options: argparse.Namespace) -> tuple[int, int]:
    """How many samples it sent, and how many of those were refused."""
    draw = np.random.default_rng(index)
    if options.kind == "events":
        gap, samples = 1, np.sort(draw.integers(0, PIXELS, (100, options.size * 1000)))
    else:
        gap, samples = FRAME_TICKS, draw.integers(0, 256, (7, PIXELS))
    values = samples.astype(np.float32) + np.float32(0.5 if options.fractions else 0)
    receipts: list[myelin.Receipt] = []
    with myelin.connect(folder) as run:
        run.wait_until_running()
        for tick in range(run.tick() + 100, options.ticks - QUIET_END, gap):
            while run.tick() < tick:
                time.sleep(0.0003)
            receipts.append(run.send(f"sensor{index}", tick, values[len(receipts) % len(values)]))
        return len(receipts), sum(receipt.result() == "late" for receipt in receipts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", choices=["frames", "events", "silent"])
    parser.add_argument("size", type=int)
    parser.add_argument("--ticks", type=int, default=8000)
    parser.add_argument("--deadline", type=int, default=20)
    parser.add_argument("--fractions", action="store_true", help="frames that are not of whole numbers")
    options = parser.parse_args()
    senders = {"frames": options.size, "events": 1, "silent": 0}[options.kind]
    with (
        tempfile.TemporaryDirectory(prefix="myelin-cameras-") as scratch,
        multiprocessing.get_context("spawn").Pool(max(senders, 1)) as pool,
    ):
        folder = Path(scratch, "run")
        model = model_of(options.kind, options.size, options.deadline)
        with myelin.start(model, folder, options.ticks, nodes=5) as job:
            counts = pool.starmap(film, [(folder, index, options) for index in range(senders)])
            job.wait()
        elections = sum(log.read_bytes().count(b"leads from entry") for log in folder.rglob("*.log"))
        stored = sum(file.stat().st_size for file in folder.rglob("*") if file.is_file())
        with (
            myelin.connect(folder) as run,
            myelin.connect(myelin.replay(folder, Path(scratch, "again"))) as again,
        ):
            if again.digest() != run.digest():
                raise SystemExit("the replay differs")
            report = run.report()
    sent, refused = (sum(each[column] for each in counts) for column in (0, 1))
    print(
        f"{refused} of {sent} samples refused, {elections - 1} elections, "
        f"{report['overrun_ticks']} late ticks in {report['wall_s']:.2f} s, "
        f"{stored / 1e6:.1f} MB stored, {report['cpu_s'] / report['wall_s']:.2f} cores, "
        f"at most {report['largest_node']['peak_mb']:.0f} MB in a node"
    )


if __name__ == "__main__":
    main()
