"""A current source's course in time, as a value that later changes of the source leave alone."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from .simulator import NEVER, Floats


@dataclass(frozen=True)
class Steps:
    ticks: list[int]  # ascending
    amplitudes: list[float]

    @cached_property
    def span(self) -> tuple[int, int]:
        """There is no current before the first of these ticks, nor from the second on."""
        if not self.ticks:
            return 0, 0
        return self.ticks[0], NEVER if self.amplitudes[-1] else self.ticks[-1]

    def changes(self, start: int, stop: int) -> Sequence[int]:
        """The ticks of [start, stop) in which the current may differ from that of the tick before."""
        return self.ticks[bisect_left(self.ticks, start) : bisect_left(self.ticks, stop)]

    def at(self, tick: int, cells: int) -> Floats:
        """In nA, for each of so many cells."""
        begun = bisect_right(self.ticks, tick)
        return np.full(cells, self.amplitudes[begun - 1] if begun else 0.0)

    def pulses(self) -> Iterator[tuple[int, int, float]]:
        """The first tick, the tick after the last, and nA."""
        for first, stop, amplitude in zip(self.ticks, [*self.ticks[1:], NEVER], self.amplitudes):
            if first < stop and amplitude:
                yield first, stop, amplitude


@dataclass(frozen=True)
class _Sampled:
    start: int
    stop: int
    interval: int

    @cached_property
    def span(self) -> tuple[int, int]:
        return self.start, self.stop

    def changes(self, start: int, stop: int) -> Sequence[int]:
        first = max(self.start, start + (self.start - start) % self.interval)
        last = [self.stop] if start <= self.stop < stop else []
        return [*range(first, min(stop, self.stop), self.interval), *last]

    def at(self, tick: int, cells: int) -> Floats:
        if not self.start <= tick < self.stop:
            return np.zeros(cells)
        return self._sample(tick - (tick - self.start) % self.interval, cells)

    def _sample(self, tick: int, cells: int) -> Floats:
        raise NotImplementedError


@dataclass(frozen=True)
class Sine(_Sampled):
    offset: float
    amplitude: float
    hertz: float
    degrees: float  # at the start

    def _sample(self, tick: int, cells: int) -> Floats:
        turns = self.hertz * (tick - self.start) / 1000 + self.degrees / 360
        return np.full(cells, self.offset + self.amplitude * math.sin(math.tau * turns))


@dataclass(frozen=True)
class Noise(_Sampled):
    """Drawn by tick, so that it is the same however a run is divided."""

    mean: float
    stdev: float
    seed: int

    def _sample(self, tick: int, cells: int) -> Floats:
        return np.random.default_rng([self.seed, tick]).normal(self.mean, self.stdev, cells)


Waveform = Steps | Sine | Noise
