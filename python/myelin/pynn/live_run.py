"""A run in lock-step: it takes the script's changes, and gives what the script records.

A run goes by whole ticks. So it is ahead of a script that stops within one, and keeps the rest for later.
"""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import pairwise
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from .._core import RunError
from ..connection import Receipt
from ..records import SpikeBatch, ValueBatch
from ..rules import Synapses
from .changes import Change, Changes
from .composed import in_model
from .history import Epoch, History
from .layout import by_module
from .nodes import start_lockstep
from .populations import Population
from .simulator import in_ticks, state
from .translation import translate, with_recorded_spikes
from .trial import Piece
from .weight_changes import WeightChange

Pieces = dict[tuple[Population, str], Piece]
_Batch = TypeVar("_Batch", SpikeBatch, ValueBatch)

_IN_THE_NEXT_TICK = {"deadline": 0, "delay": 0}
_VALUES_AT_ONCE = 2**19  # well within what one intervention may hold
_PACED_STEP = 20

# A forked child must not free its parent's connection, whose threads it does not have.
_inherited: list["LiveRun"] = []


class LiveRun:
    def __init__(self, history: History, first_tick: int, stride: int) -> None:
        """Starts the nodes, and brings them to the script's present time. `stride` is as in Piece."""
        self._stride = stride
        self._first_tick, self._time, self._owner = first_tick, state.now, os.getpid()
        self._ticks = 0  # that have been computed
        self._sent = 0  # the step before which all changes have been sent
        self._epoch = history.epochs[-1]
        self._drives = history.epochs[-1].drives
        self._changes = Changes(history.epochs[0], first_tick)
        self._receipts: list[Receipt] = []
        self._values_waiting = 0
        self._spiking = with_recorded_spikes()
        model, self._probes = translate(
            history, first_tick, self._spiking, self._changes.in_model, _IN_THE_NEXT_TICK, stride
        )
        self._probed = {
            (each, name): each.recorder.indices(name)
            for each in state.all(Population)
            for name in each.signals()
        }
        with ExitStack() as stack:
            self._run = start_lockstep(model, first_tick, stack)
            now, per_tick = state.now, state.steps_per_ms
            # One call of step() for many epochs, since each waits for the disks.
            for epoch, end in zip(history.epochs, [*(each.start for each in history.epochs[1:]), now]):
                self._send_changes(epoch, end)
            ticks = now // per_tick
            self._step_to(ticks)
            self._spikes = self._run.spikes(start=first_tick + ticks) if self._spiking else None
            self._samples = self._run.probes(start=first_tick + max(ticks - 1, 0)) if self._probes else None
            self._spikes_read, self._samples_read = ticks, max(ticks - 1, 0)  # the ticks that come next
            self._spikes_ahead = np.empty((3, 0), np.int64)  # modules, neurons and times
            # For each probe, the samples that have been read and are still needed.
            self._rows: list[list[NDArray[np.floating]]] = [
                [] if ticks else [population.initial(variable)[np.newaxis, neurons]]
                for population, variable, neurons in self._probes
            ]
            self._stack = stack.pop_all()

    def is_ours(self) -> bool:
        """And not the parent process's."""
        return self._owner == os.getpid()

    def synapses(self, projection: int, tick: int) -> Synapses:
        return self._run.synapses(projection, self._first_tick + tick)

    def close(self) -> None:
        if self.is_ours():
            self._stack.close()
        else:
            _inherited.append(self)

    def serves(self, epoch: Epoch, stride: int) -> bool:
        """Whether it is at the script's time, and its model has the stimuli and the probes needed now."""
        return (
            self.is_ours()
            and self._time == state.now
            and (epoch is self._epoch or epoch.start == self._sent)
            and (stride % self._stride == 0 or not self._probes)
            and epoch.drives == self._drives
            and all(each in self._spiking for each in with_recorded_spikes())
            and all(
                (wanted := population.recorder.indices(name)) is cells or np.isin(wanted, cells).all()
                for (population, name), cells in self._probed.items()
            )
        )

    def run_until(self, epoch: Epoch, stop: int) -> Pieces:
        first, last, began = self._ticks, -(-stop // state.steps_per_ms), time.monotonic()
        while state.paced and self._ticks < last:
            self._advance(epoch, min(self._ticks + _PACED_STEP, last))
            time.sleep(max(0, began + (self._ticks - first) / 1000 - time.monotonic()))
        self._advance(epoch, last)
        start, self._time, self._epoch = self._time, stop, epoch
        return self._new_spikes(start, stop) | self._new_samples(start, stop)

    def _advance(self, epoch: Epoch, ticks: int) -> None:
        self._send_changes(epoch, ticks * state.steps_per_ms)
        self._step_to(ticks)

    def _send_changes(self, epoch: Epoch, stop: int) -> None:
        for change in self._changes.between(self._sent, stop, epoch) if self._sent < stop else ():
            if self._values_waiting > _VALUES_AT_ONCE:
                self._step_to(change.time // state.steps_per_ms)
            if isinstance(change, WeightChange):
                self._send_weights(change)
            else:
                self._send(change)
        self._sent = stop

    def _send_weights(self, change: WeightChange) -> None:
        self._values_waiting += len(change.rows)
        tick = in_ticks(change.time, self._first_tick)
        self._receipts.append(
            self._run.set_projection(change.projection, tick, weights=change.weights, synapses=change.rows)
        )

    def _send(self, change: Change) -> None:
        sizes = change.sizes()
        self._values_waiting += int(sizes.sum())
        _, firsts = np.unique(np.cumsum(sizes) // _VALUES_AT_ONCE, return_index=True)
        for first, stop in pairwise([*firsts.tolist(), len(sizes)]):
            part = slice(first, stop)
            cells = change.cells[part]
            receipt = self._run.set(
                change.population.group,
                in_ticks(change.time, self._first_tick),
                neurons=None if len(cells) == change.population.size else cells,
                **{in_model(change.name): change.values[part]},
            )
            self._receipts.append(receipt)

    def _step_to(self, ticks: int) -> None:
        if ticks == self._ticks:
            return
        self._run.step(ticks - self._ticks)
        self._ticks, self._values_waiting = ticks, 0
        if any(receipt.result() != "accepted" for receipt in self._receipts):
            raise RunError("a change came too late: another program is stepping this run")
        self._receipts.clear()

    def _computed(self, batches: Iterator[_Batch], read: int) -> Iterator[_Batch]:
        """Those from the tick `read` on."""
        while read < self._ticks:
            if (batch := next(batches, None)) is None:
                raise RunError(f"the run was stopped before {self._ticks} ms")
            read = batch.stop - self._first_tick
            yield batch

    def _new_spikes(self, start: int, stop: int) -> Pieces:
        if self._spikes is None:
            return {}
        rows = [self._spikes_ahead]
        for batch in self._computed(self._spikes, self._spikes_read):
            ends = (batch.tick - self._first_tick) * state.steps_per_ms + batch.step + 1
            rows.append(np.array([batch.module, batch.neuron, ends], np.int64))
        known = np.hstack(rows)
        self._spikes_read, self._spikes_ahead = self._ticks, known[:, known[2] > stop]
        modules, neurons, times = known[:, (start < known[2]) & (known[2] <= stop)]
        pieces = {}
        for index, (module, populations) in enumerate(zip(self._run.info.modules, by_module().values())):
            here = np.flatnonzero(modules == index)
            for info, population in zip(module.populations, populations):
                if len(cells := population.recorder.indices("spikes")):
                    own = here[np.isin(neurons[here], info.first + cells, kind="table")]
                    spikes = np.array([neurons[own] - info.first, times[own]])
                    pieces[population, "spikes"] = Piece(start, stop, cells, spikes)
        return pieces

    def _new_samples(self, start: int, stop: int) -> Pieces:
        """The sample at a time is taken at the end of the step before it."""
        if self._samples is None:
            return {}
        for batch in self._computed(self._samples, self._samples_read):
            for probe, values in batch.values.items():
                self._rows[probe].append(values)
        self._samples_read = self._ticks
        columns: dict[tuple[Population, str], list[NDArray[np.floating]]] = {}
        for rows, (population, variable, _) in zip(self._rows, self._probes):
            samples = np.vstack(rows)
            end = len(samples) - (self._ticks * state.steps_per_ms - stop) // self._stride
            first = end - 1 - (stop - start) // self._stride
            columns.setdefault((population, variable), []).append(samples[first:end])
            rows[:] = [samples[end - 1 :].astype(np.float32)]
        pieces = {}
        for (population, variable), each in columns.items():
            if len(cells := population.recorder.indices(variable)):
                wanted = np.searchsorted(self._probed[population, variable], cells)
                signals = np.hstack(each)[:, wanted]
                pieces[population, variable] = Piece(start, stop, cells, signals, self._stride)
        return pieces
