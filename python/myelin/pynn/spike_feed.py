"""Gives the engine `spike_times` in portions, since models and interventions are limited in size."""

from collections.abc import Iterable, Iterator

import numpy as np

from .populations import Population
from .simulator import NEVER, Floats, Indices, in_steps, state

_SPIKES_AT_ONCE = 2**19  # of all populations together

Portion = tuple[Indices, list[list[float]]]  # cells, and the spike_ticks of each


def firing_steps(population: Population, times: Floats) -> Indices:
    """A spike's time is the end of its step, so a time between two steps goes to the later, as in NEST."""
    nearest = np.rint(in_steps(times))
    # A step's time in single precision may be just after that step.
    is_a_steps = (np.minimum(nearest, NEVER) / state.steps_per_ms).astype(np.float32) == times
    stamps = np.where(is_a_steps, nearest, np.ceil(in_steps(times)))
    if not np.all(stamps >= 1):
        raise NotImplementedError(f"spike_times of {population.label}: only times above 0 ms are supported")
    if (repeats := stamps[1:][np.diff(stamps) == 0]).size:
        raise NotImplementedError(
            f"spike_times of {population.label}: "
            f"two spikes in the {state.dt:g} ms step that ends at {repeats[0] * state.dt:g} ms"
        )
    return stamps[stamps < NEVER].astype(np.int64) - 1


def as_ticks(steps: Indices, first_tick: int) -> list[float]:
    ticks: list[float] = (first_tick + (steps if state.dt == 1 else steps / state.steps_per_ms)).tolist()
    return ticks


class SpikeFeed:
    """Of one SpikeSourceArray. The engine holds each cell's spikes at least up to the `horizon`."""

    def __init__(self, population: Population, first_tick: int) -> None:
        self.horizon = NEVER
        self._population, self._first_tick = population, first_tick
        self._unfinished: dict[int, Indices] = {}  # the steps of cells that the engine has only a part of
        arrays = sum(each.cell == population.cell for each in state.all(Population))
        self._most = max(_SPIKES_AT_ONCE // arrays, population.size)  # so that any one step fits

    def replace(self, now: int, cells: Indices, times: Iterable[Floats]) -> Portion:
        trains = {cell: firing_steps(self._population, each) for cell, each in zip(cells.tolist(), times)}
        return self._portion(now, trains)

    def until(self, stop: int) -> Iterator[tuple[int, Portion]]:
        """The portions that are due before that time, each with its own."""
        while (now := self.horizon) < stop:
            trains, self._unfinished, self.horizon = self._unfinished, {}, NEVER
            yield now, self._portion(now, trains)

    def _portion(self, now: int, trains: dict[int, Indices]) -> Portion:
        coming = {cell: steps[steps.searchsorted(now) :] for cell, steps in sorted(trains.items())}
        together = np.concatenate(
            [np.empty(0, np.int64), *(steps[: self._most + 1] for steps in coming.values())]
        )
        end = int(np.partition(together, self._most)[self._most]) if len(together) > self._most else NEVER
        self.horizon = min(self.horizon, end)
        lists = []
        for cell, steps in coming.items():
            given = steps[: steps.searchsorted(end)]
            lists.append(as_ticks(given, self._first_tick))
            self._unfinished.pop(cell, None)
            if len(given) < len(steps):
                self._unfinished[cell] = steps
        return np.fromiter(coming, np.int64), lists
