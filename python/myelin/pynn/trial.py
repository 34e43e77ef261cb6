"""What one population recorded between two resets."""

import math
from collections import defaultdict
from datetime import datetime
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .._by_neuron import sorted_by_unit
from .simulator import Floats, Indices


class Piece(NamedTuple):
    """Of one variable, from one run() call."""

    start: int
    stop: int
    cells: Indices  # ascending
    # For spikes, a row of indices and one of times. Otherwise a row for each stride, both ends included.
    values: NDArray[Any]
    stride: int = 1  # the steps between two rows
    interval: int = 1  # of the samples that were asked for


class Trial:
    def __init__(self, number: int, size: int, steps_per_ms: int) -> None:
        self.number = number
        self.began = datetime.now()
        self.stop = 0
        self.sampling_interval = 1
        self.annotations: dict[str, Any] = {}
        self.pieces: dict[str, list[Piece]] = defaultdict(list)
        self.spike_counts = np.zeros(size, np.int64)
        self._size = size
        self._steps_per_ms = steps_per_ms  # its data outlives the next setup()
        # By variable: for each cell, the time at which it was last cleared, and that at which its data ends.
        self._cleared: dict[str, Indices] = defaultdict(lambda: np.zeros(size, np.int64))
        self._ends: dict[str, Indices] = defaultdict(lambda: np.zeros(size, np.int64))

    def in_ms(self, steps: int) -> float:
        return float(steps / self._steps_per_ms)

    def add(self, variable: str, piece: Piece) -> None:
        self.pieces[variable].append(piece._replace(interval=self.sampling_interval))
        self._ends[variable][piece.cells] = piece.stop
        if variable == "spikes":
            self.spike_counts += np.bincount(piece.values[0], minlength=self._size)

    def recorded(self, variable: str) -> NDArray[np.bool_]:
        """For each cell, whether it has data that has not been cleared."""
        return self._cleared[variable] < self._ends[variable]

    def was_cleared(self, variable: str, cells: Indices) -> bool:
        """For any of those cells, up to the trial's end."""
        return bool(np.any(self._cleared[variable][cells] == self.stop))

    def starts(self, variable: str, cells: Indices) -> Indices:
        return self._cleared[variable][cells]

    def trains(self, cells: Indices) -> list[Floats]:
        indices, times = np.hstack(
            [np.empty((2, 0), np.int64), *(each.values for each in self.pieces["spikes"])]
        )
        kept = times > self._cleared["spikes"][indices]
        trains = np.split(*sorted_by_unit(indices[kept], times[kept], self._size))
        return [trains[cell] / self._steps_per_ms for cell in cells]

    def interval(self, variable: str, cells: Indices) -> int:
        """The longest that has all their samples, since record(None) lets a script choose another."""
        cleared = self._cleared[variable]
        wanted = np.zeros(self._size, bool)
        wanted[cells] = True
        intervals = {
            each.interval
            for each in self.pieces[variable]
            if np.any(wanted[each.cells] & (cleared[each.cells] < each.stop))
        }
        return math.gcd(*intervals) or self.sampling_interval

    def signal(self, variable: str, cells: Indices) -> Floats:
        """From the earliest of their starts, with NaN where a cell has no sample."""
        starts = self.starts(variable, cells)
        times = np.arange(starts.min(), self.stop + 1, self.interval(variable, cells))
        values = np.full((len(times), len(cells)), np.nan)
        for piece in self.pieces[variable]:
            rows = np.arange(*np.searchsorted(times, [piece.start, piece.stop + 1]))
            rows = rows[(times[rows] - times[0]) % piece.interval == 0]
            _, columns, own = np.intersect1d(cells, piece.cells, return_indices=True)
            values[np.ix_(rows, columns)] = piece.values[
                np.ix_((times[rows] - piece.start) // piece.stride, own)
            ]
        values[times[:, np.newaxis] < starts] = np.nan
        return values

    def clear(self, variable: str, cells: Indices) -> None:
        """All but the sample at the end, with which the next signal starts."""
        cleared = self._cleared[variable]
        cleared[cells] = self.stop
        if variable == "spikes":
            self.spike_counts[cells] = 0
        kept = []
        for piece in self.pieces[variable]:
            if np.any(cleared[piece.cells] < piece.stop):
                kept.append(piece)
            elif variable != "spikes" and piece.stop == self.stop:
                kept.append(Piece(self.stop, self.stop, piece.cells, piece.values[-1:].copy()))
        self.pieces[variable] = kept
