"""Writes the script's network as a model."""

from typing import Any

import numpy as np
from pyNN.parameters import simplify

from .. import model as models
from ..model import Model
from ..records import UNITS
from .history import Epoch, History
from .layout import model_with
from .poisson import check_rates, window
from .populations import Parameters, Population, parts_of
from .projections import Projection
from .simulator import NEVER, Floats, Indices, snapped, state
from .waveforms import Steps

Probe = tuple[Population, str, range]


def with_recorded_spikes() -> list[Population]:
    return [each for each in state.all(Population) if len(each.recorder.indices("spikes"))]


def translate(
    history: History, first_tick: int, recorded: list[Population], interventions: dict[str, int] | None = None
) -> tuple[Model, list[Probe]]:
    """The model as it is at 0 ms, which is `first_tick`, and what each of its probes samples."""
    first = history.epochs[0]
    model = model_with(
        {
            each: {
                "params": _params(each, first, first_tick),
                "initial": {name: simplify(values) for name, values in history.initial[each].items()},
                "record": each in recorded,
            }
            for each in state.all(Population)
        },
        interventions,
    )
    unused = [
        projection
        for source, projection in history.drive_projections.items()
        if all(source in epoch.drives for epoch in history.epochs)
    ]
    additions = []
    for projection in state.all(Projection):
        if projection in unused:
            projection.add_placeholders(model)
        else:
            additions += projection.add_to(model, first.parameters)
    for add in additions:  # last, since a projection's draws may depend on its index
        add()
    # Before the currents: a stimulus's draws depend on its index.
    _add_drives(model, history, first_tick)
    _add_steps(model, first, first_tick)
    probes = []
    for population in state.all(Population):
        for variable in UNITS:
            for group in _groups_of(population, population.recorder.indices(variable)):
                model.probe(group, variable)
                probes.append((population, variable, group.neurons))
    return model, probes


def engine_parameters(population: Population, epoch: Epoch, first_tick: int) -> Parameters:
    values = epoch.parameters[population]
    if population.cell != "SpikeSourcePoisson":
        return values
    start, stop = window(population, values)
    rates = np.zeros(population.size) if population in epoch.drives else values["rate"]
    check_rates(population, rates)
    return {"rate": rates, "start": first_tick + start, "duration": stop - start}


def firing_ticks(population: Population, times: Floats, first_tick: int) -> list[int]:
    """A spike's time is the end of its tick, so a time between two steps goes to the later, as in NEST."""
    stamps = np.ceil(snapped(times))
    if not np.all(stamps >= 1):
        raise NotImplementedError(f"spike_times of {population.label}: only times above 0 ms are supported")
    if (repeats := stamps[1:][np.diff(stamps) == 0]).size:
        raise NotImplementedError(
            f"spike_times of {population.label}: two spikes in the 1 ms step that ends at {repeats[0]:g} ms"
        )
    return [first_tick + int(stamp) - 1 for stamp in stamps[stamps < NEVER]]


def _params(population: Population, epoch: Epoch, first_tick: int) -> dict[str, Any]:
    values = engine_parameters(population, epoch, first_tick)
    if "spike_times" in values:
        return {
            "spike_ticks": [
                firing_ticks(population, each.value, first_tick) for each in values["spike_times"]
            ]
        }
    return {name: simplify(each) for name, each in values.items()}


def _add_drives(model: Model, history: History, first_tick: int) -> None:
    for source, drive, since, until in history.drives():
        projection = history.drive_projections[source]
        native = projection.native
        assert native and not isinstance(native.weight, dict) and not isinstance(native.delay, dict)
        first = max(drive.first, since)
        if first >= drive.stop:
            continue
        stop = min(drive.stop, until or NEVER)
        arrival = first_tick + int(native.delay)
        # One that was changed before it began is silent, but keeps its index.
        model.poisson(
            parts_of(projection.post)[0].group,
            rate=drive.rate if first < stop else 0,
            weight=native.weight,
            start=arrival + first,
            stop=arrival + max(stop, first + 1),
        )


def _add_steps(model: Model, epoch: Epoch, first_tick: int) -> None:
    for injection in epoch.injections:
        if isinstance(injection.waveform, Steps):
            groups = [group for whole, cells in injection.targets for group in _groups_of(whole, cells)]
            for start, stop, amplitude in injection.waveform.pulses():
                end = first_tick + stop if stop < NEVER else None
                for group in groups:
                    model.current(group, amplitude, start=first_tick + start, stop=end)


def _groups_of(population: Population, indices: Indices) -> list[models.Population]:
    """The contiguous slices that make up those cells."""
    if not len(indices):
        return []
    ordered, whole = np.sort(indices), population.group
    stretches = np.split(ordered, np.flatnonzero(np.diff(ordered) != 1) + 1)
    return [whole[each[0] : each[-1] + 1] for each in stretches]
