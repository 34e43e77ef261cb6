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
    steps: list[int]  # ascending
    amplitudes: list[float]

    @cached_property
    def span(self) -> tuple[int, int]:
        """There is no current before the first of these steps, nor from the second on."""
        if not self.steps:
            return 0, 0
        return self.steps[0], NEVER if self.amplitudes[-1] else self.steps[-1]

    def changes(self, start: int, stop: int) -> Sequence[int]:
        """The steps of [start, stop) in which the current may differ from that of the step before."""
        return self.steps[bisect_left(self.steps, start) : bisect_left(self.steps, stop)]

    def at(self, step: int, cells: int) -> Floats:
        """In nA, for each of so many cells."""
        begun = bisect_right(self.steps, step)
        return np.full(cells, self.amplitudes[begun - 1] if begun else 0.0)

    def pulses(self) -> Iterator[tuple[int, int, float]]:
        """The first step, the step after the last, and nA."""
        for first, stop, amplitude in zip(self.steps, [*self.steps[1:], NEVER], self.amplitudes):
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

    def at(self, step: int, cells: int) -> Floats:
        if not self.start <= step < self.stop:
            return np.zeros(cells)
        return self._sample(step - (step - self.start) % self.interval, cells)

    def _sample(self, step: int, cells: int) -> Floats:
        raise NotImplementedError


@dataclass(frozen=True)
class Sine(_Sampled):
    offset: float
    amplitude: float
    hertz: float
    degrees: float  # at the start
    steps_per_s: int

    def _sample(self, step: int, cells: int) -> Floats:
        turns = self.hertz * (step - self.start) / self.steps_per_s + self.degrees / 360
        return np.full(cells, self.offset + self.amplitude * math.sin(math.tau * turns))


@dataclass(frozen=True)
class Noise(_Sampled):
    """Drawn by step, so that it is the same however a run is divided."""

    mean: float
    stdev: float
    seed: int

    def _sample(self, step: int, cells: int) -> Floats:
        return np.random.default_rng([self.seed, step]).normal(self.mean, self.stdev, cells)


Waveform = Steps | Sine | Noise
