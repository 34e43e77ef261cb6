"""Turns spikes in order of time into spikes in order of neuron, as Neo and NWB want them."""

import tempfile
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from .connection import Connection, Modules, module_names
from .records import Lesion, ModuleInfo, PopulationInfo, SpikeBatch

Ints = NDArray[np.int64]
Times = NDArray[np.float64]
_Time = TypeVar("_Time", np.int64, np.float64)

_SPIKE = np.dtype([("unit", np.int64), ("time", np.float64)])

SPIKES_IN_MEMORY = 1 << 21


@dataclass(frozen=True)
class Window:
    """Saved ticks [start, stop) of some modules. Their recorded neurons, in declared order, are its units."""

    run: Connection
    modules: Modules
    start: int
    stop: int

    @staticmethod
    def of(run: Connection, modules: Modules, start: int, stop: int | None) -> "Window":
        names = module_names(modules) or None
        run.spikes(names, start, stop, follow=False)  # refuses a bad selection
        end = run.saved() if stop is None else max(min(stop, run.saved()), run.info.first_tick)
        return Window(run, names, min(max(start, run.info.first_tick), end), end)

    def takes(self, module: int) -> bool:
        return self.modules is None or self.run.info.modules[module].name in self.modules

    def populations(self) -> list[tuple[ModuleInfo, PopulationInfo]]:
        return [
            (module, population)
            for index, module in enumerate(self.run.info.modules)
            for population in module.populations
            if population.record and self.takes(index)
        ]

    def clipped(self, lesions: list[Lesion]) -> Iterator[tuple[Lesion, int, int]]:
        """Those of its modules that act in it, each with the ticks from and to which it does."""
        for each in lesions:
            start = max(each.start, self.start)
            stop = self.stop if each.stop is None else min(each.stop, self.stop)
            if start < stop and (self.modules is None or each.module in self.modules):
                yield each, start, stop

    def units(self) -> int:
        return sum(population.size for _, population in self.populations())

    def spikes(self) -> Iterator[tuple[Ints, Times]]:
        """Columns of unit and time in ms, tick by tick, about SPIKES_IN_MEMORY rows at once."""
        modules = self.run.info.modules
        first_neuron = np.cumsum([0, *(module.size for module in modules)])
        is_unit = [
            np.full(population.size, population.record and self.takes(index))
            for index, module in enumerate(modules)
            for population in module.populations
        ]
        unit_of = np.cumsum(np.concatenate(is_unit)) - 1
        for batches in _grouped(self.run.spikes(self.modules, self.start, self.stop)):
            units = [unit_of[first_neuron[batch.module] + batch.neuron] for batch in batches]
            yield (
                np.concatenate(units),
                np.concatenate([self.run.info.spike_times(batch) for batch in batches]),
            )

    def counts(self) -> Ints:
        """The number of spikes of each unit."""
        counts = np.zeros(self.units(), np.int64)
        for units, _ in self.spikes():
            counts += np.bincount(units, minlength=len(counts))
        return counts


def times_by_unit(window: Window, counts: Ints, scratch: Path) -> Iterator[Times]:
    """All times, by unit and then ascending, in pieces. Sorts through a temporary file in `scratch`.

    Neighbouring units share a bucket that fits in memory. One pass deals the spikes out to the buckets,
    whose sizes `counts` gives, and another sorts each.
    """
    starts = np.cumsum(counts) - counts
    _, first_unit, bucket_of = np.unique(starts // SPIKES_IN_MEMORY, return_index=True, return_inverse=True)
    cursors = starts[first_unit]
    sizes = np.diff(cursors, append=counts.sum())
    with tempfile.TemporaryFile(dir=scratch) as file:
        for units, times in window.spikes():
            buckets = bucket_of[units]
            order = _stable_order(buckets)
            spikes = np.empty(len(order), _SPIKE)
            spikes["unit"], spikes["time"] = units[order], times[order]
            shares = np.bincount(buckets, minlength=len(sizes))
            for cursor, share in zip(cursors, np.split(spikes, np.cumsum(shares))):
                file.seek(cursor * _SPIKE.itemsize)
                file.write(share.data)
            cursors += shares
        file.seek(0)
        for first, size in zip(first_unit, sizes):
            spikes = np.frombuffer(file.read(size * _SPIKE.itemsize), _SPIKE)
            yield spikes["time"][_stable_order(spikes["unit"] - first)]


def sorted_by_unit(units: Ints, times: NDArray[_Time], count: int) -> tuple[NDArray[_Time], Ints]:
    """The times, in memory, and where those of each of `count` units end."""
    return times[_stable_order(units)], np.cumsum(np.bincount(units, minlength=count))


def _stable_order(keys: Ints) -> Ints:
    """NumPy sorts narrow keys by radix, several times faster."""
    return np.argsort(keys.astype(np.min_scalar_type(keys.max(initial=0))), kind="stable")


def _grouped(batches: Iterable[SpikeBatch]) -> Iterator[list[SpikeBatch]]:
    group: list[SpikeBatch] = []
    held = 0
    for batch in batches:
        group.append(batch)
        held += len(batch.tick) + 1
        if held >= SPIKES_IN_MEMORY:
            yield group
            group, held = [], 0
    if group:
        yield group
