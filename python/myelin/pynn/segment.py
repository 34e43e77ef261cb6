"""What a script runs between two resets: one run, unless it needs another model part of the way through."""

import math

from .._core import RunError
from ..rules import Synapses
from .electrodes import CurrentSource
from .history import History
from .interrupts import uninterrupted
from .live_run import LiveRun, Pieces
from .populations import Population
from .projections import Projection
from .simulator import state
from .translation import sampling_stride

_FIRST_TICK_STEP = 4096  # what --first-tick must be a multiple of


class Segment:
    def __init__(self, first_tick: int = 0) -> None:
        self._first_tick = first_tick
        self._history = History()
        self._now = 0
        self._grid = 0  # every run() has ended at a multiple of this, and a signal may begin at any such end
        self._half_stored = False
        self._run: LiveRun | None = None

    def run_until(self, stop: int) -> None:
        if self._half_stored:
            raise RunError("an error left the last run()'s data half stored: call reset() or setup()")
        self._history.note_present()
        pieces = self._simulate(stop) if state.all(Population) else {}
        with uninterrupted():
            self._half_stored = True
            self._arrive_at(stop, pieces)
            self._half_stored = False

    def _arrive_at(self, stop: int, pieces: Pieces) -> None:
        for (population, variable), piece in pieces.items():
            population.recorder.trial.add(variable, piece)
        for population in state.all(Population):
            population.recorder.trial.stop = stop
            population.recorder.has_run = True
            population.assigned.clear()
        for source in state.all(CurrentSource):
            source.note_run(self._now, stop)
        for projection in state.all(Projection):
            projection.settled = True
            projection.weight_changes = []
        self._grid = math.gcd(self._grid, stop)
        self._now = state.now = stop

    def synapses(self, projection: int, tick: int) -> Synapses:
        if not (self._run and self._run.is_ours()):
            self.discard()
            self._run = LiveRun(self._history, self._first_tick, self._stride(self._now))
        return self._run.synapses(projection, tick)

    def successor(self) -> "Segment":
        """Noise is drawn by tick, so a later segment gets new noise from later ticks, in the same network."""
        begun = -(-self._now // (_FIRST_TICK_STEP * state.steps_per_ms))
        return Segment(self._first_tick + begun * _FIRST_TICK_STEP)

    def discard(self) -> None:
        """Stops the nodes, and removes a temporary run. What was read from it stays."""
        run, self._run = self._run, None
        if run:
            run.close()

    def _stride(self, stop: int) -> int:
        # Probes count from tick 0.
        stride = sampling_stride(math.gcd(self._grid, stop, self._first_tick * state.steps_per_ms))
        if self._run and stride % self._run.stride:
            # The run is made anew. With a sample at each tick's end, that is not likely to happen again.
            self._grid = math.gcd(self._grid, state.steps_per_ms)
            return math.gcd(stride, self._grid)
        return stride

    def _simulate(self, stop: int) -> Pieces:
        epoch, stride = self._history.last, self._stride(stop)
        try:
            if not (self._run and self._run.serves(epoch, stride)):
                self.discard()
                self._run = LiveRun(self._history, self._first_tick, stride)
            return self._run.run_until(epoch, stop)
        except BaseException:
            self.discard()  # it is at no known tick
            raise
