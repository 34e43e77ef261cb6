"""Writes the script's network as a model."""

import math
from typing import Any, NamedTuple

import numpy as np
from pyNN.parameters import simplify

from .. import model as models
from ..model import Model
from .composed import in_model
from .electrodes import Injection
from .history import Epoch, History
from .layout import model_with
from .poisson import check_rates, window
from .populations import Parameters, Population, parts_of
from .projections import Projection
from .simulator import NEVER, Indices, in_steps, in_ticks, state
from .spike_feed import as_ticks, firing_steps
from .waveforms import Steps

Probe = tuple[Population, str, range]

_MOST_STIMULI = 300_000  # about half of what a model file may hold
_MANY_SAMPLED = 256


class Inputs(NamedTuple):
    """Those that the model itself has. A run gets the rest as interventions."""

    spike_ticks: dict[Population, list[list[float]]]
    steps: list[Injection]


def all_inputs(epoch: Epoch) -> Inputs:
    spike_ticks = {
        population: [as_ticks(firing_steps(population, each.value), 0) for each in values["spike_times"]]
        for population, values in epoch.parameters.items()
        if "spike_times" in values
    }
    return Inputs(spike_ticks, [each for each in epoch.injections if isinstance(each.waveform, Steps)])


def steps_that_fit(epoch: Epoch) -> list[Injection]:
    """Each takes a stimulus for each step and slice. Those with the longest slices save the most."""
    sizes = {
        each: (len(each.waveform.steps), len(_groups_reached(each)))
        for each in epoch.injections
        if isinstance(each.waveform, Steps)
    }
    chosen, room = set(), _MOST_STIMULI
    for injection in sorted(sizes, key=lambda each: sizes[each][1] / each.size):
        steps, slices = sizes[injection]
        if steps * slices <= room:
            chosen.add(injection)
            room -= steps * slices
    return [each for each in sizes if each in chosen]


def with_recorded_spikes() -> list[Population]:
    return [each for each in state.all(Population) if len(each.recorder.indices("spikes"))]


def sampling_stride(longest: int) -> int:
    """The most steps between samples that give every recorded one, and one at each multiple of `longest`.

    Unless many cells are sampled, there is also one at each tick's end, where run() is likely to stop.
    """
    counts = {
        each: sum(len(each.recorder.indices(name)) for name in each.signals())
        for each in state.all(Population)
    }
    intervals = [each.recorder.trial.sampling_interval for each, count in counts.items() if count]
    tick = state.steps_per_ms if sum(counts.values()) < _MANY_SAMPLED else 0
    return math.gcd(longest, tick, *intervals)


def translate(
    history: History,
    first_tick: int,
    recorded: list[Population],
    inputs: Inputs,
    interventions: dict[str, int] | None = None,
    stride: int | None = None,
) -> tuple[Model, list[Probe]]:
    """The model as it is at 0 ms, which is `first_tick`, and what each of its probes samples.

    They do so every `stride` steps, or by default at their population's sampling_interval.
    """
    first = history.first
    spiking = set(recorded)
    model = model_with(
        {
            each: {
                "params": _params(each, first, first_tick, inputs),
                "initial": {
                    in_model(name): simplify(values) for name, values in history.initial[each].items()
                },
                "record": each in spiking,
            }
            for each in state.all(Population)
        },
        interventions,
    )
    additions = []
    # A drive's too, while it is silent: its weight decides how the targets' other input is rounded.
    for projection in state.all(Projection):
        additions += projection.add_to(model, first.parameters)
    for add in additions:  # last, since a projection's draws may depend on its index
        add()
    # Before the currents: a stimulus's draws depend on its index.
    _add_drives(model, history, first_tick)
    _add_steps(model, inputs.steps, first_tick)
    probes = []
    for population in state.all(Population):
        every = in_ticks(stride or population.recorder.trial.sampling_interval)
        for variable in population.signals():
            for group in _groups_of(population, population.recorder.indices(variable)):
                model.probe(group, in_model(variable), every=every if every != 1 else None)
                probes.append((population, variable, range(group.neurons[0], group.neurons[-1] + 1)))
    return model, probes


def engine_parameters(population: Population, epoch: Epoch, first_tick: int) -> Parameters:
    values = epoch.parameters[population]
    if population.cell != "SpikeSourcePoisson":
        return values
    start, stop = window(population, values)
    rates = np.zeros(population.size) if population in epoch.drives else values["rate"]
    check_rates(population, rates)
    start, duration = start / state.steps_per_ms, (stop - start) / state.steps_per_ms
    return {"rate": rates, "start": first_tick + start, "duration": duration}


def _params(population: Population, epoch: Epoch, first_tick: int, inputs: Inputs) -> dict[str, Any]:
    if population in inputs.spike_ticks:
        return {"spike_ticks": inputs.spike_ticks[population]}
    values = engine_parameters(population, epoch, first_tick)
    return {in_model(name): simplify(each) for name, each in values.items()}


def _add_drives(model: Model, history: History, first_tick: int) -> None:
    for source, drive, since, until in history.drives():
        projection = history.drive_projections[source]
        native = projection.native
        assert native and not isinstance(native.delay, dict)
        first = max(drive.first, since)
        if first >= drive.stop:
            continue
        stop = min(drive.stop, until or NEVER)
        delay = int(in_steps(native.delay))
        # One that was changed before it began is silent, but keeps its index.
        model.poisson(
            parts_of(projection.post)[0].group,
            rate=drive.rate if first < stop else 0,
            weight=drive.weight,
            receptor=projection.receptor_of(parts_of(projection.post)[0]),
            start=in_ticks(delay + first, first_tick),
            stop=in_ticks(delay + max(stop, first + 1), first_tick),
        )


def _add_steps(model: Model, injections: list[Injection], first_tick: int) -> None:
    for injection in injections:
        if isinstance(injection.waveform, Steps):
            groups = _groups_reached(injection)
            for start, stop, amplitude in injection.waveform.pulses():
                end = in_ticks(stop, first_tick) if stop < NEVER else None
                for group in groups:
                    model.current(group, amplitude, start=in_ticks(start, first_tick), stop=end)


def _groups_reached(injection: Injection) -> list[models.Population]:
    return [group for whole, cells in injection.targets for group in _groups_of(whole, cells)]


def _groups_of(population: Population, indices: Indices) -> list[models.Population]:
    """The contiguous slices that make up those cells."""
    if not len(indices):
        return []
    ordered, whole = np.sort(indices), population.group
    stretches = np.split(ordered, np.flatnonzero(np.diff(ordered) != 1) + 1)
    return [whole[each[0] : each[-1] + 1] for each in stretches]
