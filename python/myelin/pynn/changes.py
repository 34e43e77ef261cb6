"""Turns what the script has changed into interventions."""

import heapq
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from pyNN import errors

from .electrodes import Injection
from .history import Epoch
from .patches import differing
from .populations import Parameters, Population
from .simulator import Floats, Indices
from .spike_feed import SpikeFeed
from .translation import Inputs, engine_parameters, steps_that_fit
from .waveforms import Steps
from .weight_changes import WeightChange

_VALUES_IN_A_COURSE = 2**14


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


class Course(NamedTuple):
    """Of i_offset, which would otherwise take a Change at every step."""

    time: int
    population: Population
    cells: Indices
    later: list[int]  # the steps from that time to each further row
    values: Floats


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

    def between(self, start: int, stop: int, epoch: Epoch) -> Iterator[Change | Course | WeightChange]:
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

    def _offsets_between(self, start: int, stop: int) -> Iterator[Change | Course]:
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
        stepping = {
            index for index, (_, injection) in enumerate(signed) if isinstance(injection.waveform, Steps)
        }
        flowing: set[int] = set()
        times = deque(sorted(changing))
        while times:
            together = [times.popleft()]
            flowing |= changing[together[0]]
            injections = [signed[index] for index in sorted(flowing)]
            most = (
                1 if together == [start] else _VALUES_IN_A_COURSE // sum(each.size for _, each in injections)
            )
            sampled = flowing - stepping
            while times and len(together) < most and changing[times[0]] <= sampled:
                together.append(times.popleft())
            yield from self._currents(together, injections, together == [epoch.start])
            flowing = {index for index in flowing if _flows(signed[index][1], together[-1])}

    def _entering(self, epoch: Epoch) -> Iterator[Change]:
        for population, values in epoch.parameters.items():
            changes_kind = (population in epoch.drives) != (population in self._epoch.drives)
            if changes_kind or values is not self._epoch.parameters[population]:
                _check_levels(population, values)
                yield from self._parameters(population, epoch)
        for each in epoch.assignments:
            yield Change(epoch.start, each.population, each.cells, each.name, each.values)

    def _parameters(self, population: Population, epoch: Epoch) -> Iterator[Change]:
        old, new = (engine_parameters(population, each, self._first_tick) for each in (self._epoch, epoch))
        for name, values in new.items():
            if values is old[name] or name == "i_offset":
                continue
            cells = np.flatnonzero(differing(values, old[name]))
            if name == "spike_times":
                times = (each.value for each in values[cells])
                cells, ticks = self._feeds[population].replace(epoch.start, cells, times)
                yield Change(epoch.start, population, cells, "spike_ticks", ticks)
            else:
                yield Change(epoch.start, population, cells, name, values[cells])

    def _currents(
        self, times: list[int], signed: list[tuple[int, Injection]], everywhere: bool
    ) -> Iterator[Change | Course]:
        parameters = self._epoch.parameters
        reaching: dict[Population, list[tuple[Indices, Floats]]] = {}
        for sign, injection in signed:
            for population, cells, currents in injection.at(times):
                reaching.setdefault(population, []).append((cells, sign * currents))
        for population in self._offsets if everywhere else reaching:
            given, inputs = parameters[population]["i_offset"], reaching.get(population, [])
            if times[1:]:
                yield self._course(times, population, inputs)
            elif inputs or given is not self._offsets[population]:
                total = np.zeros(population.size)
                for cells, currents in inputs:
                    np.add.at(total, cells, currents[0])
                offsets = given + total if inputs else given
                cells = np.flatnonzero(offsets != self._offsets[population])
                self._offsets[population] = offsets
                yield Change(times[0], population, cells, "i_offset", offsets[cells])

    def _course(
        self, times: list[int], population: Population, inputs: list[tuple[Indices, Floats]]
    ) -> Course:
        cells = np.unique(np.concatenate([each for each, _ in inputs]))
        totals = np.zeros((len(times), len(cells)))
        for reached, currents in inputs:
            np.add.at(totals.T, np.searchsorted(cells, reached), currents.T)
        offsets = self._epoch.parameters[population]["i_offset"][cells] + totals
        self._offsets[population] = self._offsets[population].copy()
        self._offsets[population][cells] = offsets[-1]
        return Course(times[0], population, cells, [time - times[0] for time in times[1:]], offsets)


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
