"""Writes the script's network as a model."""

import warnings
from typing import Any

import numpy as np
from pyNN.parameters import simplify

from .. import rules
from ..model import Model
from ..records import UNITS
from .history import History, groups_of
from .layout import model_with
from .populations import VARIABLES, Population, parts_of
from .projections import Projection
from .simulator import NEVER, Floats, snapped, state

# Above this rate, one spike a tick at most has a tenth less variance than a Poisson process.
_NEARLY_POISSON_HZ = 100

Probe = tuple[Population, str, range]


def poisson_drives() -> dict[Population, Projection]:
    """The Poisson sources that only give each target its own unrecorded train.

    Those become stimuli, which draw a count for each tick and so are exact at any rate.
    """
    outputs: dict[Population, list[Projection]] = {}
    for projection in state.all(Projection):
        for part in parts_of(projection.pre):
            outputs.setdefault(part.whole, []).append(projection)
    return {
        source: projection
        for source, (projection, *others) in outputs.items()
        if source.cell == "SpikeSourcePoisson"
        and not others
        and not len(source.recorder.indices("spikes"))
        and all(np.all(values == values[0]) for values in source.parameters.values())
        and (native := projection.native)
        and native.rule == rules.one_to_one()
        and not isinstance(native.weight, dict)
        and not isinstance(native.delay, dict)
    }


def with_recorded_spikes() -> list[Population]:
    return [each for each in state.all(Population) if len(each.recorder.indices("spikes"))]


def translate(
    history: History, drives: dict[Population, Projection], first_tick: int, recorded: list[Population]
) -> tuple[Model, list[Probe]]:
    """The model, with 0 ms at `first_tick`, and what each of its probes samples."""
    model = model_with(
        {
            each: _keys(each, history, each in drives, first_tick) | {"record": each in recorded}
            for each in state.all(Population)
        }
    )
    for projection in state.all(Projection):
        if projection in drives.values():
            projection.add_placeholders(model)
        else:
            projection.add_to(model)
    # Before the currents, whose number may grow: a stimulus's draws depend on its index.
    for source, projection in drives.items():
        _add_drive(model, source, projection, first_tick)
    for group, (start, stop, amplitude) in history.currents():
        model.current(
            group, amplitude, start=first_tick + start, stop=first_tick + stop if stop < NEVER else None
        )
    probes = []
    for population in state.all(Population):
        for variable in UNITS:
            for group in groups_of(population, population.recorder.indices(variable)):
                model.probe(group, variable)
                probes.append((population, variable, group.neurons))
    return model, probes


def _keys(population: Population, history: History, is_drive: bool, first_tick: int) -> dict[str, Any]:
    values = dict(population.parameters)
    params: dict[str, Any]
    if population.cell == "SpikeSourceArray":
        params = {
            "spike_ticks": [[first_tick + tick for tick in each] for each in history.spike_ticks(population)]
        }
    elif is_drive:
        params = {"rate": 0}
    else:
        if population.cell == "SpikeSourcePoisson":
            _check_rates(population)
            start, stop = _window(population)
            values |= {"start": first_tick + start, "duration": stop - start}
        else:
            values["i_offset"] = np.array(history.epochs[0].offsets[population])
        params = {name: simplify(each) for name, each in values.items()}
    return {
        "params": params,
        "initial": {
            name: simplify(population.initial(name))
            for name in VARIABLES
            if name in population.initial_values
        },
    }


def _window(source: Population) -> tuple[Floats, Floats]:
    """For each Poisson source, its first tick and the one after its last."""
    start, duration = source.parameters["start"], source.parameters["duration"]
    if not (np.all(start >= 0) and np.all(duration >= 0)):
        raise ValueError(f"start and duration of {source.label} must be 0 or more")
    first, stop = np.ceil(snapped(np.minimum([start, start + duration], NEVER)))
    return first, stop


def _check_rates(source: Population) -> None:
    rate = source.parameters["rate"].max()
    trouble = (
        f"SpikeSourcePoisson {source.label} at {rate:g} Hz fires at most once in 1 ms. It is exact "
        "if it is unrecorded, has one rate, and feeds a single OneToOneConnector with one weight and delay"
    )
    if rate > 1000:
        raise NotImplementedError(trouble)
    if rate > _NEARLY_POISSON_HZ:
        warnings.warn(trouble, stacklevel=2)


def _add_drive(model: Model, source: Population, projection: Projection, first_tick: int) -> None:
    native = projection.native
    assert native and not isinstance(native.weight, dict) and not isinstance(native.delay, dict)
    rate = source.parameters["rate"][0]
    first, stop = (int(ticks[0]) for ticks in _window(source))
    if first < stop:
        arrival = first_tick + int(native.delay)
        target = parts_of(projection.post)[0].group
        model.poisson(target, rate=rate, weight=native.weight, start=arrival + first, stop=arrival + stop)
