"""Works out who was silenced when, from calls of silence() that overlap and end each other."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from .records import Lesion, ModuleInfo

_FOREVER = np.iinfo(np.int64).max


class Silence(NamedTuple):
    ranges: list[tuple[int, int]]  # within the module
    start: int
    duration: int | None


def lesions_of(module: ModuleInfo, silences: list[Silence]) -> Iterator[Lesion]:
    """`silences` are in the order in which they act. A cell's lesions that touch or overlap become one."""
    # A row of start, stop and cell for each cell's latest, and the same for earlier ones.
    latest = np.zeros((module.size, 3), np.int64)
    latest[:, 2] = np.arange(module.size)
    earlier = []
    for ranges, tick, duration in silences:
        for own in (latest[first:last] for first, last in ranges):
            if duration == 0:
                own[:, 1] = np.minimum(own[:, 1], tick)
                continue
            over = own[:, 1] < tick
            earlier.append(own[over])
            own[over, 0] = tick
            own[:, 1] = np.maximum(own[:, 1], _FOREVER if duration is None else tick + duration)
    rows = np.vstack([*earlier, latest])
    rows = np.unique(rows[rows[:, 0] < rows[:, 1]], axis=0)
    for population in module.populations:
        own = rows - [0, 0, population.first]
        own = own[(own[:, 2] >= 0) & (own[:, 2] < population.size)]
        edges = np.flatnonzero((np.diff(own, axis=0) != [0, 0, 1]).any(axis=1)) + 1
        for begin, end in pairwise([0, *edges.tolist(), len(own)] if len(own) else []):
            start, stop, first = own[begin].tolist()
            neurons = range(first, first + end - begin)
            yield Lesion(module.name, population.name, neurons, start, None if stop == _FOREVER else stop)
