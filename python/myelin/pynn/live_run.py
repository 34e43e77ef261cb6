"""A run in lock-step: it takes the script's changes, and gives what the script records."""

import os
import time
from contextlib import ExitStack
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from .._core import RunError
from ..connection import Receipt
from ..records import UNITS
from ..rules import Synapses
from .changes import Change, Changes
from .history import Epoch, History
from .layout import by_module
from .nodes import start_lockstep
from .populations import Population
from .simulator import state
from .translation import translate, with_recorded_spikes
from .trial import Piece

Pieces = dict[tuple[Population, str], Piece]

_IN_THE_NEXT_TICK = {"deadline": 0, "delay": 0}
_VALUES_AT_ONCE = 2**19  # well within what one intervention may hold
_PACED_STEP = 20

# A forked child must not free its parent's connection, whose threads it does not have.
_inherited: list["LiveRun"] = []


class LiveRun:
    def __init__(self, history: History, first_tick: int) -> None:
        """Starts the nodes, and brings them to the script's present time."""
        self._first_tick, self._time, self._owner = first_tick, 0, os.getpid()
        self._drives = history.epochs[-1].drives
        self._changes = Changes(history.epochs[0], first_tick)
        self._receipts: list[Receipt] = []
        self._values_waiting = 0
        self._spiking = with_recorded_spikes()
        model, self._probes = translate(
            history, first_tick, self._spiking, self._changes.in_model, _IN_THE_NEXT_TICK
        )
        self._probed = {
            (each, name): each.recorder.indices(name) for each in state.all(Population) for name in UNITS
        }
        with ExitStack() as stack:
            self._run = start_lockstep(model, first_tick, stack)
            now = int(state.t)
            # One step for many epochs, since each step waits for the disks.
            for epoch, end in zip(history.epochs, [*(each.start for each in history.epochs[1:]), now]):
                self._send_changes(epoch, epoch.start, end)
            self._step_to(now)
            self._spikes = self._run.spikes(start=first_tick + now) if self._spiking else None
            self._samples = self._run.probes(start=first_tick + max(now - 1, 0)) if self._probes else None
            # For each probe, the samples that have been read and are still needed.
            self._rows: list[list[NDArray[np.floating]]] = [
                [] if now else [population.initial(variable)[np.newaxis, neurons]]
                for population, variable, neurons in self._probes
            ]
            self._stack = stack.pop_all()

    def is_ours(self) -> bool:
        """And not the parent process's."""
        return self._owner == os.getpid()

    def synapses(self, projection: int, time: int) -> Synapses:
        return self._run.synapses(projection, self._first_tick + time)

    def close(self) -> None:
        if self.is_ours():
            self._stack.close()
        else:
            _inherited.append(self)

    def serves(self, epoch: Epoch) -> bool:
        """Whether it is at the script's time, and its model has the stimuli and the probes needed now."""
        return (
            self.is_ours()
            and self._time == state.t
            and epoch.drives == self._drives
            and all(each in self._spiking for each in with_recorded_spikes())
            and all(
                (wanted := population.recorder.indices(name)) is cells or np.isin(wanted, cells).all()
                for (population, name), cells in self._probed.items()
            )
        )

    def run_until(self, epoch: Epoch, stop: int) -> Pieces:
        start, began = self._time, time.monotonic()
        while state.paced and self._time < stop:
            self._advance(epoch, min(self._time + _PACED_STEP, stop))
            time.sleep(max(0, began + (self._time - start) / 1000 - time.monotonic()))
        self._advance(epoch, stop)
        return self._new_spikes(start, stop) | self._new_samples(start, stop)

    def _advance(self, epoch: Epoch, stop: int) -> None:
        self._send_changes(epoch, self._time, stop)
        self._step_to(stop)

    def _send_changes(self, epoch: Epoch, start: int, stop: int) -> None:
        for change in self._changes.between(start, stop, epoch) if start < stop else ():
            if self._values_waiting > _VALUES_AT_ONCE:
                self._step_to(change.time)
            self._send(change)

    def _send(self, change: Change) -> None:
        sizes = change.sizes()
        self._values_waiting += int(sizes.sum())
        _, firsts = np.unique(np.cumsum(sizes) // _VALUES_AT_ONCE, return_index=True)
        for first, stop in pairwise([*firsts.tolist(), len(sizes)]):
            part = slice(first, stop)
            cells = change.cells[part]
            receipt = self._run.set(
                change.population.group,
                self._first_tick + change.time,
                neurons=None if len(cells) == change.population.size else cells,
                **{change.name: change.values[part]},
            )
            self._receipts.append(receipt)

    def _step_to(self, stop: int) -> None:
        if stop == self._time:
            return
        self._run.step(stop - self._time)
        self._time, self._values_waiting = stop, 0
        if any(receipt.result() != "accepted" for receipt in self._receipts):
            raise RunError("a change came too late: another program is stepping this run")
        self._receipts.clear()

    def _new_spikes(self, start: int, stop: int) -> Pieces:
        if self._spikes is None:
            return {}
        rows = []
        for batch in self._spikes:
            rows.append(np.array([batch.module, batch.neuron, batch.tick + 1 - self._first_tick], np.int64))
            if batch.stop >= self._first_tick + stop:
                break
        else:
            raise RunError(f"the run was stopped before {stop} ms")
        modules, neurons, times = np.hstack(rows)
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
        """The sample at a time is taken at the end of the tick before it."""
        if self._samples is None:
            return {}
        for batch in self._samples:
            for probe, values in batch.values.items():
                self._rows[probe].append(values)
            if batch.stop >= self._first_tick + stop:
                break
        else:
            raise RunError(f"the run was stopped before {stop} ms")
        columns: dict[tuple[Population, str], list[NDArray[np.floating]]] = {}
        for rows, (population, variable, _) in zip(self._rows, self._probes):
            samples = np.vstack(rows)
            columns.setdefault((population, variable), []).append(samples)
            rows[:] = [samples[-1:].astype(np.float32)]
        pieces = {}
        for (population, variable), each in columns.items():
            if len(cells := population.recorder.indices(variable)):
                wanted = np.searchsorted(self._probed[population, variable], cells)
                pieces[population, variable] = Piece(start, stop, cells, np.hstack(each)[:, wanted])
        return pieces
