"""What the published models share: their options, and the statistics of their spikes."""

import argparse
from pathlib import Path

import myelin
import numpy as np
from numpy.typing import NDArray

Trains = list[NDArray[np.float64]]


def option_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description.splitlines()[0])
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the run")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1, help="for each node")
    return parser


def spike_trains(folder: Path, start: int, stop: int) -> dict[str, Trains]:
    """For each population of a run with one module, the spike times of every cell between two ticks."""
    with myelin.connect(folder) as run:
        (module,) = run.info.modules
        batches = list(run.spikes(start=start, stop=stop))
        times = np.concatenate([run.info.spike_times(batch) for batch in batches])
    cells = np.concatenate([batch.neuron for batch in batches])
    order = np.argsort(cells, kind="stable")
    trains = iter(np.split(times[order], np.searchsorted(cells[order], np.arange(1, module.size))))
    return {each.name: [next(trains) for _ in range(each.size)] for each in module.populations}


def rates(trains: Trains, ms: int) -> NDArray[np.float64]:
    """Each cell's rate in Hz."""
    return np.array([1000 * len(train) / ms for train in trains])


def irregularity(trains: Trains) -> float:
    """The mean coefficient of variation of the intervals, over the cells with five spikes or more."""
    intervals = [np.diff(train) for train in trains if len(train) >= 5]
    return float(np.mean([each.std() / each.mean() for each in intervals]))
