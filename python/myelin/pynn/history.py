"""The inputs that a script may change between run() calls, each with the time from which it held.

A model cannot be changed once it runs. But it can be run again, to the same bits, as a model in which the
change was scheduled from the start.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from .. import model
from .electrodes import CurrentSource, Step, within
from .populations import Population
from .simulator import NEVER, Indices, snapped, state


@dataclass(frozen=True)
class Epoch:
    start: int = field(compare=False)
    steps: dict[CurrentSource, list[Step]]
    targets: dict[CurrentSource, list[model.Population]]
    offsets: dict[Population, list[float]]
    spike_ticks: dict[Population, list[list[int]]]

    @staticmethod
    def now() -> "Epoch":
        def having(parameter: str) -> list[Population]:
            return [each for each in state.all(Population) if parameter in each.parameters]

        return Epoch(
            int(state.t),
            {source: list(source.steps()) for source in state.all(CurrentSource)},
            {
                source: [group for part in source.targets for group in groups_of(part.whole, part.indices)]
                for source in state.all(CurrentSource)
            },
            {each: each.parameters["i_offset"].tolist() for each in having("i_offset")},
            {
                each: [_firing_ticks(each, times.value) for times in each.parameters["spike_times"]]
                for each in having("spike_times")
            },
        )


@dataclass(frozen=True)
class History:
    epochs: tuple[Epoch, ...] = ()

    def until_now(self) -> "History":
        now = Epoch.now()
        return self if self.epochs and self.epochs[-1] == now else History((*self.epochs, now))

    def currents(self) -> Iterator[tuple[model.Population, Step]]:
        """On top of the first epoch's i_offset."""
        for epoch, end in self._spans():
            for source, groups in epoch.targets.items():
                yield from (
                    (group, step)
                    for step in within(epoch.steps[source], epoch.start, end)
                    for group in groups
                )
            for population, offsets in epoch.offsets.items():
                change = np.subtract(offsets, self.epochs[0].offsets[population])
                for first, stop in _stretches(np.diff(change) != 0):
                    if change[first]:
                        yield population.group[first:stop], (epoch.start, end, change[first])

    def spike_ticks(self, population: Population) -> list[list[int]]:
        spans = [(epoch.spike_ticks[population], epoch.start, end) for epoch, end in self._spans()]
        return [
            [tick for ticks, start, end in spans for tick in ticks[neuron] if start <= tick < end]
            for neuron in range(population.size)
        ]

    def _spans(self) -> Iterator[tuple[Epoch, int]]:
        return zip(self.epochs, [*(epoch.start for epoch in self.epochs[1:]), NEVER])


def groups_of(population: Population, indices: Indices) -> list[model.Population]:
    """The contiguous slices that make up those cells."""
    if not len(indices):
        return []
    ordered, whole = np.sort(indices), population.group
    return [
        whole[ordered[first] : ordered[stop - 1] + 1] for first, stop in _stretches(np.diff(ordered) != 1)
    ]


def _stretches(breaks: NDArray[np.bool_]) -> Iterator[tuple[int, int]]:
    """Half-open ranges of a sequence, where breaks[i] parts its items i and i + 1."""
    edges = (np.flatnonzero(breaks) + 1).tolist()
    return zip([0, *edges], [*edges, len(breaks) + 1])


def _firing_ticks(population: Population, times: NDArray[np.float64]) -> list[int]:
    """A spike's time is the end of its tick, so a time between two steps goes to the later, as in NEST."""
    stamps = np.ceil(snapped(times))
    if not np.all(stamps >= 1):
        raise NotImplementedError(f"spike_times of {population.label}: only times above 0 ms are supported")
    if (repeats := stamps[1:][np.diff(stamps) == 0]).size:
        raise NotImplementedError(
            f"spike_times of {population.label}: two spikes in the 1 ms step that ends at {repeats[0]:g} ms"
        )
    return [int(stamp) - 1 for stamp in stamps[stamps < NEVER]]
