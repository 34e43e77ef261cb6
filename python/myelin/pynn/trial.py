"""What one population recorded between two resets."""

import math
from bisect import bisect_left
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
    # For spikes, a row of ascending indices and one of times. Otherwise a row for each of `times`.
    values: NDArray[Any]
    times: Indices = np.empty(0, np.int64)  # those that Trial.wants(), and the stop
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
        self._beginnings: dict[str, Indices] = {}  # the distinct ones among the first

    def in_ms(self, steps: int) -> float:
        return float(steps / self._steps_per_ms)

    def wants(self, variable: str, times: Indices, interval: int | None = None) -> NDArray[np.bool_]:
        """Whether a signal has samples at those times. It counts from where one of the cells was cleared."""
        if variable not in self._beginnings:
            self._beginnings[variable] = np.unique(self._cleared[variable])
        interval = interval or self.sampling_interval
        return np.isin(times % interval, self._beginnings[variable] % interval)

    def add(self, variable: str, piece: Piece) -> None:
        if variable != "spikes" and self.pieces[variable]:
            self._drop_last_sample(variable, piece)
        self.pieces[variable].append(piece._replace(interval=self.sampling_interval))
        self._ends[variable][piece.cells] = piece.stop
        if variable == "spikes":
            self.spike_counts += np.bincount(piece.values[0], minlength=self._size)

    def _drop_last_sample(self, variable: str, following: Piece) -> None:
        """It was only kept in case a signal would begin there."""
        last = self.pieces[variable][-1]
        if not len(last.times) or self.wants(variable, last.times[-1:], last.interval)[0]:
            return
        self.pieces[variable][-1] = last._replace(values=last.values[:-1].copy(), times=last.times[:-1])
        if len(last.times) == 1 and last.cells is following.cells and last.interval == self.sampling_interval:
            self.pieces[variable].pop()

    def _first_since(self, variable: str, cells: Indices) -> int:
        """The pieces before this one have nothing of those cells that has not been cleared."""
        cleared = self._cleared[variable][cells].min(initial=self.stop)
        return bisect_left(self.pieces[variable], cleared, key=lambda piece: piece.stop)

    def _since_cleared(self, variable: str, cells: Indices) -> list[Piece]:
        return self.pieces[variable][self._first_since(variable, cells) :]

    def recorded(self, variable: str) -> NDArray[np.bool_]:
        """For each cell, whether it has data that has not been cleared."""
        return self._cleared[variable] < self._ends[variable]

    def was_cleared(self, variable: str, cells: Indices) -> bool:
        """For any of those cells, up to the trial's end."""
        return bool(np.any(self._cleared[variable][cells] == self.stop))

    def starts(self, variable: str, cells: Indices) -> Indices:
        return self._cleared[variable][cells]

    def trains(self, cells: Indices) -> list[Floats]:
        """`cells` ascend."""
        if not len(cells):
            return []
        ends = np.array([cells[0], cells[-1] + 1])
        around = (
            each.values[:, slice(*np.searchsorted(each.values[0], ends))]
            for each in self._since_cleared("spikes", cells)
        )
        indices, times = np.hstack([np.empty((2, 0), np.int64), *around])
        places = np.searchsorted(cells, indices)
        kept = (cells[places] == indices) & (times > self._cleared["spikes"][indices])
        trains = np.split(*sorted_by_unit(np.asarray(places)[kept], times[kept], len(cells)))
        return [train / self._steps_per_ms for train in trains[:-1]]

    def interval(self, variable: str, cells: Indices) -> int:
        """The longest that has all their samples, since record(None) lets a script choose another."""
        cleared = self._cleared[variable]
        wanted = np.zeros(self._size, bool)
        wanted[cells] = True
        intervals = {
            each.interval
            for each in self._since_cleared(variable, cells)
            if np.any(wanted[each.cells] & (cleared[each.cells] < each.stop))
        }
        return math.gcd(*intervals) or self.sampling_interval

    def signal(self, variable: str, cells: Indices) -> Floats:
        """From the earliest of their starts, with NaN where a cell has no sample."""
        starts, interval = self.starts(variable, cells), self.interval(variable, cells)
        times = np.arange(starts.min(), self.stop + 1, interval)
        values = np.full((len(times), len(cells)), np.nan)
        for piece in self._since_cleared(variable, cells):
            kept = np.flatnonzero(
                (piece.times >= times[0])
                & ((piece.times - times[0]) % math.lcm(interval, piece.interval) == 0)
            )
            _, columns, own = np.intersect1d(cells, piece.cells, return_indices=True)
            values[np.ix_((piece.times[kept] - times[0]) // interval, columns)] = piece.values[
                np.ix_(kept, own)
            ]
        values[times[:, np.newaxis] < starts] = np.nan
        return values

    def clear(self, variable: str, cells: Indices) -> None:
        """All but the sample at the end, with which the next signal starts."""
        cleared, first = self._cleared[variable], self._first_since(variable, cells)
        cleared[cells] = self.stop
        self._beginnings.pop(variable, None)
        if variable == "spikes":
            self.spike_counts[cells] = 0
        kept = []
        for piece in self.pieces[variable][first:]:
            if np.any(cleared[piece.cells] < piece.stop):
                kept.append(piece)
            elif variable != "spikes" and piece.stop == self.stop:
                kept.append(
                    Piece(self.stop, self.stop, piece.cells, piece.values[-1:].copy(), piece.times[-1:])
                )
        self.pieces[variable][first:] = kept
