"""Turns what the script has changed into interventions."""

import heapq
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from pyNN import errors

from .electrodes import Injection
from .history import Epoch
from .populations import Parameters, Population
from .simulator import Floats, Indices
from .spike_feed import SpikeFeed
from .translation import Inputs, engine_parameters, steps_that_fit
from .weight_changes import WeightChange


class Change(NamedTuple):
    time: int
    population: Population
    cells: Indices
    name: str
    values: Any  # one for each cell

    def sizes(self) -> Indices:
        """How many numbers it has for each cell."""
        if self.name == "spike_ticks":
            return np.array([1 + len(ticks) for ticks in self.values], np.int64)
        return np.ones(len(self.cells), np.int64)


class Changes:
    """Follows a run from 0 ms, and knows what its engine holds."""

    def __init__(self, first: Epoch, first_tick: int) -> None:
        self._first_tick = first_tick
        self._epoch = first
        arrays = {
            each: values["spike_times"]
            for each, values in first.parameters.items()
            if "spike_times" in values
        }
        self._feeds = {each: SpikeFeed(each, first_tick) for each in arrays}
        spike_ticks = {
            each: self._feeds[each].replace(0, each.indices, (train.value for train in trains))[1]
            for each, trains in arrays.items()
        }
        self.in_model = Inputs(spike_ticks, steps_that_fit(first))
        self._offsets = {
            each: values["i_offset"] for each, values in first.parameters.items() if "i_offset" in values
        }

    def between(self, start: int, stop: int, epoch: Epoch) -> Iterator[Change | WeightChange]:
        """In the order of time. The epoch holds throughout."""
        if epoch is not self._epoch:
            yield from self._entering(epoch)
            yield from epoch.weights
            self._epoch = epoch
        spikes = [self._more_spikes(each, stop) for each in self._feeds]
        yield from heapq.merge(self._offsets_between(start, stop), *spikes, key=lambda change: change.time)

    def _more_spikes(self, population: Population, stop: int) -> Iterator[Change]:
        for time, (cells, ticks) in self._feeds[population].until(stop):
            yield Change(time, population, cells, "spike_ticks", ticks)

    def _offsets_between(self, start: int, stop: int) -> Iterator[Change]:
        """i_offset carries every current that is not in the model, and cancels those that no longer hold."""
        epoch = self._epoch
        wanted, built_in = (_during(start, stop, each) for each in (epoch.injections, self.in_model.steps))
        differing = set(wanted) ^ set(built_in)
        signed = [(1, each) for each in wanted if each in differing]
        signed += [(-1, each) for each in built_in if each in differing]
        changing: dict[int, set[int]] = {start: set(range(len(signed)))}
        for index, (_, injection) in enumerate(signed):
            for time in injection.waveform.changes(start, stop):
                changing.setdefault(time, set()).add(index)
        flowing: set[int] = set()
        for time in sorted(changing):
            flowing |= changing[time]
            yield from self._currents(time, [signed[index] for index in sorted(flowing)], time == epoch.start)
            flowing = {index for index in flowing if _flows(signed[index][1], time)}

    def _entering(self, epoch: Epoch) -> Iterator[Change]:
        for population, values in epoch.parameters.items():
            changes_kind = (population in epoch.drives) != (population in self._epoch.drives)
            if changes_kind or values is not self._epoch.parameters[population]:
                _check_levels(population, values)
                yield from self._parameters(population, epoch)
        for each in epoch.assignments:
            yield Change(epoch.start, each.population, each.cells, each.variable, each.values)

    def _parameters(self, population: Population, epoch: Epoch) -> Iterator[Change]:
        old, new = (engine_parameters(population, each, self._first_tick) for each in (self._epoch, epoch))
        for name, values in new.items():
            if name == "spike_times":
                cells = np.flatnonzero([now is not was for now, was in zip(values, old[name])])
                times = (each.value for each in values[cells])
                cells, ticks = self._feeds[population].replace(epoch.start, cells, times)
                yield Change(epoch.start, population, cells, "spike_ticks", ticks)
            elif name != "i_offset":
                cells = np.flatnonzero(values != old[name])
                yield Change(epoch.start, population, cells, name, values[cells])

    def _currents(self, time: int, signed: list[tuple[int, Injection]], everywhere: bool) -> Iterator[Change]:
        parameters = self._epoch.parameters
        totals: dict[Population, Floats] = {}
        for sign, injection in signed:
            for population, cells, currents in injection.at(time):
                if population not in totals:
                    totals[population] = np.zeros(population.size)
                np.add.at(totals[population], cells, sign * currents)
        for population in self._offsets if everywhere else totals:
            offsets = parameters[population]["i_offset"] + totals.get(population, 0)
            cells = np.flatnonzero(offsets != self._offsets[population])
            self._offsets[population] = offsets
            yield Change(time, population, cells, "i_offset", offsets[cells])


def _flows(injection: Injection, step: int) -> bool:
    first, stop = injection.waveform.span
    return first <= step < stop


def _during(start: int, stop: int, injections: list[Injection]) -> list[Injection]:
    """Those that flow in a step from the one before `start` up to `stop`."""
    return [each for each in injections if each.waveform.span[0] < stop and each.waveform.span[1] >= start]


def _check_levels(population: Population, values: Parameters) -> None:
    """As the loader does for a model. The engine cannot, since it gets one parameter at a time."""
    if "v_reset" not in values:
        return
    threshold, firing = values["v_thresh"], values.get("v_spike", values["v_thresh"])
    if np.any(values["v_reset"] >= firing):
        raise errors.InvalidParameterValueError(f"v_reset of {population.label} must be below where it fires")
    if np.any((threshold > firing) & np.isfinite(threshold)):
        raise errors.InvalidParameterValueError(f"v_thresh of {population.label} must not be above v_spike")
