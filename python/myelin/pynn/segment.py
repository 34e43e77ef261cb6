"""What a script runs between two resets: one run, which is resumed, or made anew after a change."""

import tempfile
from pathlib import Path

import numpy as np

from .. import running
from ..connection import Connection, connect
from ..records import UNITS
from .electrodes import CurrentSource
from .history import History
from .layout import by_module
from .populations import Population
from .projections import Projection
from .simulator import state
from .translation import Probe, poisson_drives, translate, with_recorded_spikes
from .trial import Piece

_FIRST_TICK_STEP = 4096  # what --first-tick must be a multiple of

Pieces = dict[tuple[Population, str], Piece]


class Segment:
    def __init__(self, first_tick: int = 0) -> None:
        self._first_tick = first_tick
        self._history = History()
        self._drives: dict[Population, Projection] = {}
        self._ticks = 0
        self._scratch: tempfile.TemporaryDirectory[str] | None = None
        self._run: Path | None = None  # while it can be resumed
        self._recorded: list[list[int]] = []
        self._probes: list[Probe] = []

    def run_until(self, ticks: int) -> None:
        history, recorded = self._history.until_now(), _recorded()
        # Until this call has succeeded, the run on disk is at no known tick.
        run, self._run = self._run, None
        if run and history is self._history and recorded == self._recorded:
            running.resume(run, ticks)
        else:
            run = self._run_afresh(history, ticks)
        if run:
            with connect(run) as connection:
                pieces = self._new_spikes(connection, ticks) | self._new_samples(connection, ticks)
            for (population, variable), piece in pieces.items():
                population.recorder.trial.pieces[variable].append(piece)
        for population in state.all(Population):
            population.recorder.trial.stop = ticks
        for source in state.all(CurrentSource):
            source.note_run(self._ticks, ticks)
        for projection in state.all(Projection):
            projection.settled = True
        self._run, self._ticks, self._history, self._recorded = run, ticks, history, recorded

    def successor(self) -> "Segment":
        """Noise is drawn by tick, so a later segment gets new noise from later ticks, in the same network."""
        return Segment(self._first_tick + -(-self._ticks // _FIRST_TICK_STEP) * _FIRST_TICK_STEP)

    def discard(self) -> None:
        """Removes a temporary run. What was read from it stays."""
        self._run = None
        if self._scratch:
            self._scratch.cleanup()

    def _run_afresh(self, history: History, ticks: int) -> Path | None:
        if not state.all(Population):
            return None
        if not self._ticks:
            self._drives = poisson_drives()
        for source in self._drives.keys() - poisson_drives().keys():
            state.refuse_once_running(f"starting to record {source.label}")
        model, self._probes = translate(history, self._drives, self._first_tick, with_recorded_spikes())
        self.discard()
        options: running.RunOptions = {
            "pace": False,
            "copies": 1,
            **state.options,
            "first_tick": self._first_tick,
        }
        return running.run(model, self._new_folder(), ticks, **options)

    def _new_folder(self) -> Path:
        if state.out is None:
            self._scratch = tempfile.TemporaryDirectory(prefix="myelin-pynn-")
            return Path(self._scratch.name)
        number = 0
        while (folder := Path(state.out) / f"run-{number}").exists():
            number += 1
        return folder

    def _new_spikes(self, run: Connection, stop: int) -> Pieces:
        rows = [np.empty((3, 0), np.int64)]
        for batch in run.spikes(start=self._first_tick + self._ticks):
            rows.append(np.array([batch.module, batch.neuron, batch.tick + 1 - self._first_tick], np.int64))
        modules, neurons, times = np.hstack(rows)
        pieces = {}
        for index, (module, populations) in enumerate(zip(run.info.modules, by_module().values())):
            here = np.flatnonzero(modules == index)
            for info, population in zip(module.populations, populations):
                if len(cells := population.recorder.indices("spikes")):
                    own = here[np.isin(neurons[here], info.first + cells)]
                    spikes = np.array([neurons[own] - info.first, times[own]])
                    pieces[population, "spikes"] = Piece(self._ticks, stop, cells, spikes)
        return pieces

    def _new_samples(self, run: Connection, stop: int) -> Pieces:
        """The sample at a time is taken at the end of the tick before it."""
        batches = list(run.probes(start=self._first_tick + max(self._ticks - 1, 0)))
        columns: dict[tuple[Population, str], list[np.ndarray]] = {}
        for probe, (population, variable, neurons) in enumerate(self._probes):
            rows = [batch.values[probe] for batch in batches if probe in batch.values]
            initial = [] if self._ticks else [population.initial(variable)[np.newaxis, neurons]]
            columns.setdefault((population, variable), []).append(np.vstack([*initial, *rows]))
        return {
            (population, variable): Piece(
                self._ticks, stop, population.recorder.indices(variable), np.hstack(each)
            )
            for (population, variable), each in columns.items()
        }


def _recorded() -> list[list[int]]:
    return [
        each.recorder.indices(name).tolist() for each in state.all(Population) for name in ("spikes", *UNITS)
    ]
