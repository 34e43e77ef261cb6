"""All that a script may change between run() calls, each with the time from which it held.

The changes reach the run as interventions. They are kept because a run that is to record more has to be made
anew, to the same bits.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from .electrodes import CurrentSource, Injection
from .poisson import Drive, drives_now, poisson_drives
from .populations import Parameters, Population
from .projections import Projection
from .simulator import Floats, Indices, state
from .weight_changes import WeightChange


class Assignment(NamedTuple):
    population: Population
    cells: Indices
    variable: str
    values: Floats


@dataclass(frozen=True, eq=False)
class Epoch:
    """It shares with the one before whatever has not changed."""

    start: int
    parameters: dict[Population, Parameters]
    injections: list[Injection]
    drives: dict[Population, Drive]
    assignments: list[Assignment]  # made at its start
    weights: list[WeightChange]  # likewise


class History:
    def __init__(self, may_be_drive: Callable[[Population], bool] = lambda _: True) -> None:
        self._may_be_drive = may_be_drive
        self.epochs: list[Epoch] = []
        self.initial: dict[Population, dict[str, Floats]] = {}
        self.drive_projections: dict[Population, Projection] = {}

    def note_present(self) -> None:
        """In place of what was noted for a run() that failed."""
        now, populations = state.now, state.all(Population)
        if self.epochs and self.epochs[-1].start == now:
            self.epochs.pop()
        last = self.epochs[-1] if self.epochs else None
        if last is None:
            self.drive_projections = {
                source: each for source, each in poisson_drives().items() if self._may_be_drive(source)
            }
            self.initial = {
                each: {name: each.initial(name) for name in each.variables() if name in each.initial_values}
                for each in populations
            }
        epoch = Epoch(
            now,
            {each: each.parameters for each in populations},
            [source.injection() for source in state.all(CurrentSource) if source.targets],
            drives_now(self.drive_projections, last.drives if last else None),
            [
                Assignment(each, np.flatnonzero(chosen), name, each.initial(name)[chosen])
                for each in populations
                for name, chosen in each.assigned.items()
            ],
            [change for each in state.all(Projection) for change in each.weight_changes],
        )
        if last is None or _differs(epoch, last):
            self.epochs.append(epoch)

    def drives(self) -> list[tuple[Population, Drive, int, int | None]]:
        """Each with the time from which it held, and that until which it did, in the order of the first."""
        spans: list[tuple[Population, Drive, int, int | None]] = []
        holding: dict[tuple[Population, Drive], int] = {}
        for epoch in self.epochs:
            for ended in holding.keys() - epoch.drives.items():
                place = holding.pop(ended)
                spans[place] = (*spans[place][:3], epoch.start)
            for source, drive in epoch.drives.items():
                if (source, drive) not in holding:
                    holding[source, drive] = len(spans)
                    spans.append((source, drive, epoch.start, None))
        return spans


def _differs(epoch: Epoch, last: Epoch) -> bool:
    return bool(
        epoch.assignments
        or epoch.weights
        or epoch.injections != last.injections
        or epoch.drives != last.drives
        or any(values is not last.parameters[each] for each, values in epoch.parameters.items())
    )
