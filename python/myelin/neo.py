"""A run's record as Neo objects. These live in memory, so a large record is read a window at a time."""

from collections.abc import Iterator

import neo
import numpy as np
import quantities as pq

from ._by_neuron import Window, split_by_unit
from ._core import InputError
from .connection import Connection, Modules
from .records import UNITS


def block(run: Connection, modules: Modules = None, start: int = 0, stop: int | None = None) -> neo.Block:
    """One segment with the saved ticks [start, stop)."""
    whole = neo.Block(name=run.path.name, file_origin=str(run.path), seed=run.info.seed)
    if run.info.fork:
        whole.annotate(**run.info.fork.annotations())
    whole.segments.append(_segment(Window.of(run, modules, start, stop)))
    return whole


def segments(
    run: Connection, ticks: int, modules: Modules = None, start: int = 0, stop: int | None = None
) -> Iterator[neo.Segment]:
    """The same in consecutive segments of that many ticks, each read when it is asked for."""
    if ticks < 1:
        raise InputError(f"a segment has at least 1 tick, not {ticks}")
    whole = Window.of(run, modules, start, stop)
    return (
        _segment(Window(run, whole.modules, first, min(first + ticks, whole.stop)))
        for first in range(whole.start, whole.stop, ticks)
    )


def _segment(window: Window) -> neo.Segment:
    segment = neo.Segment(name=f"ticks {window.start} to {window.stop}")
    segment.spiketrains = list(_spike_trains(window))
    segment.analogsignals = list(_signals(window))
    return segment


def _spike_trains(window: Window) -> Iterator[neo.SpikeTrain]:
    nothing = np.empty(0, np.int64)
    units, ticks = (np.concatenate(column) for column in zip((nothing, nothing), *window.spikes()))
    trains = iter(split_by_unit(units, ticks, window.units()))
    t_start, t_stop = window.start * pq.ms, window.stop * pq.ms
    for module, population in window.populations():
        for neuron in range(population.size):
            yield neo.SpikeTrain(
                next(trains) + 1.0,
                units=pq.ms,
                t_start=t_start,
                t_stop=t_stop,
                module=module.name,
                population=population.name,
                neuron=neuron,
            )


def _signals(window: Window) -> Iterator[neo.AnalogSignal]:
    batches = list(window.run.probes(window.modules, window.start, window.stop))
    for index in sorted(batches[0].values) if batches else []:
        probe = window.run.info.probes[index]
        populations, neurons = zip(*window.run.info.probed(index))
        yield neo.AnalogSignal(
            np.concatenate([batch.values[index] for batch in batches]),
            units=UNITS[probe.variable],
            t_start=(window.start + 1) * pq.ms,
            sampling_period=1 * pq.ms,
            name=probe.variable,
            module=window.run.info.modules[probe.module].name,
            array_annotations={"population": np.array(populations), "neuron": np.array(neurons)},
        )
