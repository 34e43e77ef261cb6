"""A run in lock-step: it takes the script's changes, and gives what the script records.

A run goes by whole ticks. So it is ahead of a script that stops within one, and keeps the rest for later.
"""

import os
from collections.abc import Iterator
from contextlib import ExitStack
from itertools import accumulate, chain, pairwise
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from .._core import RunError
from ..connection import Receipt
from ..records import SpikeBatch, ValueBatch
from ..rules import Synapses
from .changes import Change, Changes, Course
from .composed import in_model
from .history import Epoch, History
from .layout import by_module
from .nodes import start_lockstep
from .pacer import Pacer
from .populations import Population
from .simulator import Indices, in_ticks, state
from .translation import translate, with_recorded_spikes
from .trial import Piece
from .weight_changes import WeightChange

Pieces = dict[tuple[Population, str], Piece]
_Samples = tuple[Indices, NDArray[np.floating]]  # times, and a row for each
_Batch = TypeVar("_Batch", SpikeBatch, ValueBatch)

_IN_THE_NEXT_TICK = {"deadline": 0, "delay": 0}
_VALUES_AT_ONCE = 2**19  # well within what one intervention may hold
_VALUES_FOR_A_ROW = 3  # that a course's step and name are as large as
_PACED_STEP = 20

# A forked child must not free its parent's connection, whose threads it does not have.
_inherited: list["LiveRun"] = []


class LiveRun:
    def __init__(self, history: History, first_tick: int, stride: int) -> None:
        """Starts the nodes, and brings them to the script's present. They sample every `stride` steps."""
        self.stride = stride
        self._first_tick, self._time, self._owner = first_tick, state.now, os.getpid()
        self._ticks = 0  # that have been computed
        self._sent = 0  # the step before which all changes have been sent
        self._epoch = history.last
        self._drives = history.last.drives
        self._pacer = Pacer()
        self._changes = Changes(history.first, first_tick)
        self._receipts: list[Receipt] = []
        self._values_waiting = 0
        self._spiking = dict.fromkeys(with_recorded_spikes())
        model, self._probes = translate(
            history, first_tick, list(self._spiking), self._changes.in_model, _IN_THE_NEXT_TICK, stride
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
            for epoch, end in history.spans(now):
                self._send_changes(epoch, end)
            ticks = now // per_tick
            self._step_to(ticks)
            self._spikes = self._run.spikes(start=first_tick + ticks) if self._spiking else None
            self._samples = self._run.probes(start=first_tick + max(ticks - 1, 0)) if self._probes else None
            self._spikes_read, self._samples_read = ticks, max(ticks - 1, 0)  # the ticks that come next
            # Cells count through all modules here.
            sizes = [sum(each.size for each in populations) for populations in by_module().values()]
            self._first_cells = np.cumsum([0, *sizes])
            ordered = list(chain.from_iterable(by_module().values()))
            self._first_cell_of = dict(zip(ordered, accumulate((each.size for each in ordered), initial=0)))
            self._spikes_ahead = np.empty((2, 0), np.int64)  # cells and times
            # For each probe, the samples that have been read and are still needed.
            begun = slice(0 if ticks else 1)
            self._rows: list[_Samples] = [
                (np.zeros(1, np.int64)[begun], population.initial(variable)[np.newaxis, neurons][begun])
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
            and (stride % self.stride == 0 or not self._probes)
            and epoch.drives == self._drives
            and all(each in self._spiking for each in with_recorded_spikes())
            and all(
                (wanted := population.recorder.indices(name)) is cells or np.isin(wanted, cells).all()
                for (population, name), cells in self._probed.items()
            )
        )

    def run_until(self, epoch: Epoch, stop: int) -> Pieces:
        last = -(-stop // state.steps_per_ms)
        while state.paced and self._ticks < last:
            with self._pacer.holding_back(ticks := min(_PACED_STEP, last - self._ticks)):
                self._advance(epoch, self._ticks + ticks)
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
            elif isinstance(change, Course):
                self._send_course(change)
            else:
                self._send(change)
        self._sent = stop

    def _send_weights(self, change: WeightChange) -> None:
        self._values_waiting += len(change.rows)
        tick = in_ticks(change.time, self._first_tick)
        self._receipts.append(
            self._run.set_projection(change.projection, tick, weights=change.weights, synapses=change.rows)
        )

    def _send_course(self, course: Course) -> None:
        time, population, cells, later, values = course
        self._values_waiting += values.size + _VALUES_FOR_A_ROW * len(values)
        tick = in_ticks(time, self._first_tick)
        self._receipts.append(self._run._set_course(population.group, tick, "i_offset", later, values, cells))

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
        recorded = {each: cells for each in self._spiking if len(cells := each.recorder.indices("spikes"))}
        wanted = np.zeros(self._first_cells[-1], bool)
        for population, cells in recorded.items():
            wanted[self._first_cell_of[population] + cells] = True
        rows = [self._spikes_ahead]
        for batch in self._computed(self._spikes, self._spikes_read):
            ends = (batch.tick - self._first_tick) * state.steps_per_ms + batch.step + 1
            neurons = self._first_cells[batch.module] + batch.neuron
            kept = wanted[neurons] | (ends > stop)
            rows.append(np.array([neurons[kept], ends[kept]], np.int64))
        known = np.hstack(rows)
        self._spikes_read, self._spikes_ahead = self._ticks, known[:, known[1] > stop]
        known = known[:, (start < known[1]) & (known[1] <= stop) & wanted[known[0]]]
        known = known[:, np.argsort(known[0], kind="stable")]
        pieces = {}
        for population, cells in recorded.items():
            first = self._first_cell_of[population]
            spikes = known[:, slice(*known[0].searchsorted([first, first + population.size]))].copy()
            spikes[0] -= first
            pieces[population, "spikes"] = Piece(start, stop, cells, spikes)
        return pieces

    def _new_samples(self, start: int, stop: int) -> Pieces:
        """The sample at a time is taken at the end of the step before it."""
        if self._samples is None:
            return {}

        def needed(probe: int, times: Indices, values: NDArray[np.floating]) -> _Samples:
            population, variable, _ = self._probes[probe]
            kept = (times >= start) & ((times >= stop) | population.recorder.trial.wants(variable, times))
            return times[kept], values[kept]

        rows = [[needed(probe, *each)] for probe, each in enumerate(self._rows)]
        for batch in self._computed(self._samples, self._samples_read):
            first, last = (
                each * state.steps_per_ms // self.stride
                for each in (self._samples_read, batch.stop - self._first_tick)
            )
            times, self._samples_read = (
                np.arange(first + 1, last + 1) * self.stride,
                batch.stop - self._first_tick,
            )
            for probe, values in batch.values.items():
                rows[probe].append(needed(probe, times, values))
        columns: dict[tuple[Population, str], list[_Samples]] = {}
        for probe, (population, variable, _) in enumerate(self._probes):
            times, values = (np.concatenate(each) for each in zip(*rows[probe]))
            columns.setdefault((population, variable), []).append(
                (times[times <= stop], values[times <= stop])
            )
            self._rows[probe] = times[times >= stop], values[times >= stop].astype(np.float32)
        pieces = {}
        for (population, variable), each in columns.items():
            if len(cells := population.recorder.indices(variable)):
                wanted = np.searchsorted(self._probed[population, variable], cells)
                signals = np.hstack([values for _, values in each])[:, wanted]
                pieces[population, variable] = Piece(start, stop, cells, signals, each[0][0])
        return pieces
