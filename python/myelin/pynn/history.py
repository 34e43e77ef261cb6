"""All that a script may change between run() calls, each with the time from which it held.

The changes reach the run as interventions. They are kept because a run that is to record more has to be made
anew, to the same bits.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace

from .electrodes import CurrentSource, Injection
from .patches import Patch, patched, patches_between
from .poisson import Drive, drives_now, poisson_drives
from .populations import Parameters, Population
from .projections import Projection
from .simulator import Floats, state
from .weight_changes import WeightChange


@dataclass(frozen=True, eq=False)
class Epoch:
    """It shares with the one before whatever has not changed."""

    start: int
    parameters: dict[Population, Parameters]
    injections: list[Injection]
    drives: dict[Population, Drive]
    assignments: list[Patch]  # made at its start
    weights: list[WeightChange]  # likewise


class History:
    def __init__(self, may_be_drive: Callable[[Population], bool] = lambda _: True) -> None:
        self._may_be_drive = may_be_drive
        # The last two stay whole, as does the first. Any other has patches in place of its parameters.
        self._epochs: list[Epoch] = []
        self._patches: list[list[Patch]] = []  # from the second on
        self._patched: dict[Population, Parameters] = {}  # what those come to
        self.initial: dict[Population, dict[str, Floats]] = {}
        self.drive_projections: dict[Population, Projection] = {}

    @property
    def first(self) -> Epoch:
        return self._epochs[0]

    @property
    def last(self) -> Epoch:
        return self._epochs[-1]

    def spans(self, stop: int) -> Iterator[tuple[Epoch, int]]:
        """Each epoch, whole, and its end."""
        parameters = self.first.parameters
        for index, (epoch, end) in enumerate(
            zip(self._epochs, [*(each.start for each in self._epochs[1:]), stop])
        ):
            if 0 < index <= len(self._patches):
                parameters = patched(parameters, self._patches[index - 1])
                epoch = replace(epoch, parameters=parameters)
            yield epoch, end

    def note_present(self) -> None:
        """In place of what was noted for a run() that failed."""
        now, populations = state.now, state.all(Population)
        if self._epochs and self.last.start == now:
            self._epochs.pop()
        last = self.last if self._epochs else None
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
                Patch.of(each, chosen, name, each.initial(name))
                for each in populations
                for name, chosen in each.assigned.items()
            ],
            [change for each in state.all(Projection) for change in each.weight_changes],
        )
        if last is None or _differs(epoch, last):
            self._epochs.append(epoch)
        if (index := len(self._patches) + 1) < len(self._epochs) - 2:
            self._shrink(index)

    def _shrink(self, index: int) -> None:
        epoch, before = self._epochs[index], self._epochs[index - 1]
        self._patches.append(patches_between(self._patched or self.first.parameters, epoch.parameters))
        self._patched = epoch.parameters
        self._epochs[index] = replace(
            epoch,
            parameters={},
            injections=before.injections if epoch.injections == before.injections else epoch.injections,
            drives=before.drives if epoch.drives == before.drives else epoch.drives,
        )

    def drives(self) -> list[tuple[Population, Drive, int, int | None]]:
        """Each with the time from which it held, and that until which it did, in the order of the first."""
        spans: list[tuple[Population, Drive, int, int | None]] = []
        holding: dict[tuple[Population, Drive], int] = {}
        for epoch in self._epochs:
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
