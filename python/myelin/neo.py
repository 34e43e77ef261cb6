"""A run's record as Neo objects. These live in memory, so a large record is read a window at a time."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import pairwise

import neo
import numpy as np
import quantities as pq
from neo.core.spiketrainlist import SpikeTrainList

from ._by_neuron import Window, sorted_by_unit
from ._core import InputError
from .connection import Connection, Modules
from .records import Lesion


def block(run: Connection, modules: Modules = None, start: int = 0, stop: int | None = None) -> neo.Block:
    """One segment with the saved ticks [start, stop)."""
    whole = neo.Block(name=run.path.name, file_origin=str(run.path), seed=run.info.seed)
    if run.info.fork:
        whole.annotate(**run.info.fork.annotations())
    whole.segments.append(_segment(Window.of(run, modules, start, stop), run.lesions()))
    return whole


def segments(
    run: Connection, ticks: int, modules: Modules = None, start: int = 0, stop: int | None = None
) -> Iterator[neo.Segment]:
    """The same in consecutive segments of that many ticks, each read when it is asked for."""
    if ticks < 1:
        raise InputError(f"a segment has at least 1 tick, not {ticks}")
    whole, lesions = Window.of(run, modules, start, stop), run.lesions()
    return (
        _segment(Window(run, whole.modules, first, min(first + ticks, whole.stop)), lesions)
        for first in range(whole.start, whole.stop, ticks)
    )


def _segment(window: Window, lesions: list[Lesion]) -> neo.Segment:
    segment = neo.Segment(name=f"ticks {window.start} to {window.stop}")
    with _collector_paused():
        # From a plain list, Neo would compare each train with all before it.
        segment.spiketrains = SpikeTrainList(list(_spike_trains(window, segment)), segment)
    segment.analogsignals = list(_signals(window))
    if acting := list(window.clipped(lesions)):
        segment.epochs = [_epoch(acting)]
    return segment


@contextmanager
def _collector_paused() -> Iterator[None]:
    """It would search the trains again and again as their number grows, which doubles the time."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def _epoch(acting: list[tuple[Lesion, int, int]]) -> neo.Epoch:
    lesions, starts, stops = zip(*acting)
    return neo.Epoch(
        np.array(starts, float) * pq.ms,
        np.subtract(stops, starts, dtype=float) * pq.ms,
        [f"{each.module}.{each.population}[{each.neurons.start}:{each.neurons.stop}]" for each in lesions],
        name="lesions",
    )


def _spike_trains(window: Window, segment: neo.Segment) -> Iterator[neo.SpikeTrain]:
    """Views of one train with all the spikes, since Neo's checks of a new one take most of the time."""
    nothing = np.empty(0, np.int64), np.empty(0)
    units, times = (np.concatenate(column) for column in zip(nothing, *window.spikes()))
    times, ends = sorted_by_unit(units, times, window.units())
    spans = pairwise([0, *ends.tolist()])
    whole = neo.SpikeTrain(times, units=pq.ms, t_start=window.start * pq.ms, t_stop=window.stop * pq.ms)
    whole.segment = segment
    for module, population in window.populations():
        for neuron, span in zip(range(population.size), spans):
            train: neo.SpikeTrain = np.ndarray.__getitem__(whole, slice(*span))
            train.t_start, train.t_stop = whole.t_start.copy(), whole.t_stop.copy()
            train.annotations = {"module": module.name, "population": population.name, "neuron": neuron}
            if population.shape:
                row, column = divmod(neuron, population.shape[1])
                train.annotations.update(row=row, column=column)
            yield train


def _signals(window: Window) -> Iterator[neo.AnalogSignal]:
    batches = list(window.run.probes(window.modules, window.start, window.stop))
    for index in sorted(batches[0].values) if batches else []:
        probe = window.run.info.probes[index]
        if probe.names:
            columns = {"column": np.array(probe.names)}
        else:
            populations, neurons = zip(*window.run.info.probed(index))
            columns = {"population": np.array(populations), "neuron": np.array(neurons)}
        yield neo.AnalogSignal(
            np.concatenate([batch.values[index] for batch in batches]),
            units=probe.unit,
            t_start=window.run.info.first_sample_time(index, window.start) * pq.ms,
            sampling_period=probe.every * pq.ms,
            name=probe.variable,
            module=window.run.info.modules[probe.module].name,
            array_annotations=columns,
        )
