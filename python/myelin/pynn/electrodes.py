"""Current sources."""

import warnings
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray
from pyNN import common
from pyNN.parameters import ParameterSpace
from pyNN.standardmodels import StandardCurrentSource, electrodes

from .generators import seed_from
from .populations import Cells, Population, parts_of
from .same_names import SameNames
from .simulator import NEVER, Floats, Indices, hashed, in_steps, is_steps, snapped, state
from .units import takes_units
from .waveforms import Noise, Sine, Steps, Waveform


@dataclass(frozen=True, eq=False)
class Injection:
    """A source as it is until its next change."""

    waveform: Waveform
    targets: list[tuple[Population, Indices]]
    size: int  # of all targets together

    def at(self, steps: list[int]) -> Iterator[tuple[Population, Indices, Floats]]:
        """The currents have a row for each step."""
        currents, first = np.array([self.waveform.at(step, self.size) for step in steps]), 0
        for population, cells in self.targets:
            yield population, cells, currents[:, first : first + len(cells)]
            first += len(cells)


class CurrentSource(StandardCurrentSource):
    set_parameters = takes_units(StandardCurrentSource.set_parameters)

    def __init__(self, **parameters: Any) -> None:
        object.__setattr__(self, "_values", {})
        super().__init__(**parameters)
        self.targets: list[Cells] = []
        self._reached: list[tuple[Population, Indices]] = []
        self.set_native_parameters(self.native_parameters)
        self._delivered: list[tuple[int, int, Injection]] = []
        self._injection: Injection | None = None
        self._join_network()

    def _join_network(self) -> None:
        self._network = state.all(CurrentSource)
        self._network.append(self)
        self._steps_per_ms = state.steps_per_ms  # its record outlives the next setup()

    def __getattr__(self, name: str) -> Any:
        if name not in self.default_parameters:
            raise AttributeError(
                f"{type(self).__name__} has no {name}; its parameters are {list(self.default_parameters)}"
            )
        return self._values[name]

    def inject_into(self, cells: Any, location: object = None) -> None:
        if location is not None:
            raise NotImplementedError("location is not supported: cells are points")
        whole = isinstance(cells, common.BasePopulation | common.Assembly)
        parts = parts_of(cells) if whole else [cell.as_view() for cell in cells]
        if not all(part.injectable for part in parts):
            raise TypeError("Can't inject current into a spike source.")
        for part in parts:
            part.refuse_if_stale()
        if self._network is not state.all(CurrentSource):  # it was made before setup()
            self.targets, self._delivered = [], []
            self._join_network()
        self.targets += parts
        self._reached, self._injection = [], None

    def set_native_parameters(self, parameters: ParameterSpace) -> None:
        parameters.shape = (1,)
        values = dict(self._values)
        for name, value in parameters.evaluate(simplify=True).items():
            values[name] = np.array(value.value, float) if hasattr(value, "value") else float(value)
        self._check(values)
        self._values.update(values)
        self._injection = None

    def _check(self, values: dict[str, Any]) -> None:
        raise NotImplementedError

    def get_native_parameters(self) -> ParameterSpace:
        return ParameterSpace(self._values, self.get_schema(), (1,))

    def waveform(self) -> Waveform:
        raise NotImplementedError

    def injection(self) -> Injection:
        if self._injection is None:
            # A trial keeps every injection, so they share these.
            self._reached = self._reached or [
                (whole, np.concatenate([part.indices for part in parts]))
                for whole, parts in groupby(self.targets, lambda part: part.whole)
            ]
            self._injection = Injection(
                self.waveform(), self._reached, sum(len(cells) for _, cells in self._reached)
            )
        return self._injection

    def note_run(self, start: int, stop: int) -> None:
        injection, delivered = self.injection(), self._delivered
        if delivered and delivered[-1][2] is injection:
            start = delivered.pop()[0]
        delivered.append((start, stop, injection))

    def restart(self) -> None:
        self._delivered, self._injection = [], None

    def record(self) -> None:
        """The current is always known, so there is nothing to switch on."""

    def _get_data(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """The mean over the targets, as in NEST."""
        is_stale = self._network is not state.all(CurrentSource)
        now = max((stop for _, stop, _ in self._delivered), default=0) if is_stale else state.now
        amplitudes = np.zeros(now + 1)
        for start, stop, injection in [*self._delivered, (now, now + 1, self.injection())]:
            steps = [start, *injection.waveform.changes(start + 1, stop)]
            for first, end in zip(steps, [*steps[1:], stop]):
                currents = injection.waveform.at(first, injection.size or 1)
                amplitudes[first:end] = currents.mean() if np.ptp(currents) else currents[0]
        return np.arange(len(amplitudes)) / self._steps_per_ms, amplitudes


class DCSource(SameNames, CurrentSource, electrodes.DCSource):
    def _check(self, values: dict[str, Any]) -> None:
        start, stop = values["start"], values["stop"]
        if values["amplitude"] and start < stop and _step(start) == _step(stop):
            warnings.warn(
                f"a DCSource from {start} to {stop} ms is too short for the {state.dt:g} ms step",
                stacklevel=2,
            )

    def waveform(self) -> Waveform:
        start = _step(self.start)
        return Steps([start, max(start, _step(self.stop))], [self.amplitude, 0.0])


class StepCurrentSource(SameNames, CurrentSource, electrodes.StepCurrentSource):
    """As in NEST, a current that flows when it gets new times goes on until the first of them."""

    def _check(self, values: dict[str, Any]) -> None:
        times = values["times"]
        if not (np.all(snapped(times) >= 0) and np.all(np.diff(times) > 0)):
            raise ValueError("a StepCurrentSource's times must increase from 0 or later")
        if np.any(np.diff(_steps(times)) == 0):
            warnings.warn(
                f"of a StepCurrentSource's times in one {state.dt:g} ms step, only the last counts",
                stacklevel=2,
            )
        self._checked = {name: each.copy() for name, each in values.items()}

    def injection(self) -> Injection:
        # A script may have written into the arrays, as in source.amplitudes[1] = 0.7.
        if not all(np.array_equal(self._values[name], each) for name, each in self._checked.items()):
            self.set_parameters(**self._values)
        return super().injection()

    def waveform(self) -> Waveform:
        if len(self.times) != len(self.amplitudes):
            raise ValueError("a StepCurrentSource needs as many amplitudes as times")
        steps, amplitudes = _steps(self.times).tolist(), self.amplitudes.tolist()
        if self._delivered:
            _, now, injection = self._delivered[-1]
            flowing = float(injection.waveform.at(now, 1)[0])
            if flowing and not (steps and steps[0] <= now):
                return Steps([now, *steps], [flowing, *amplitudes])
        return Steps(steps, amplitudes)


class ACSource(SameNames, CurrentSource, electrodes.ACSource):
    def _check(self, values: dict[str, Any]) -> None:
        if not abs(values["frequency"]) <= 500 * state.steps_per_ms:
            raise NotImplementedError(
                f"an ACSource of {values['frequency']:g} Hz is too fast for the {state.dt:g} ms step"
            )

    def waveform(self) -> Waveform:
        return Sine(
            _step(self.start),
            _step(self.stop),
            1,
            self.offset,
            self.amplitude,
            self.frequency,
            self.phase,
            1000 * state.steps_per_ms,
        )


class NoisyCurrentSource(SameNames, CurrentSource, electrodes.NoisyCurrentSource):
    """Each target gets noise of its own, as in NEST."""

    def __init__(self, *, rng: Any = None, **parameters: Any) -> None:
        super().__init__(**{"dt": state.dt, **parameters})
        self._seed = seed_from([rng] if rng else [])

    def _join_network(self) -> None:
        super()._join_network()
        self._number = len(state.all(NoisyCurrentSource))
        state.all(NoisyCurrentSource).append(self)

    def _check(self, values: dict[str, Any]) -> None:
        if not is_steps(values["dt"]):
            raise NotImplementedError(
                f"a NoisyCurrentSource's dt of {values['dt']} ms is not a number of {state.dt:g} ms steps"
            )
        if not values["stdev"] >= 0:
            raise ValueError("a NoisyCurrentSource's stdev must be 0 or more")

    def waveform(self) -> Waveform:
        seed = hashed(self._seed or (state.rng_seed, self._number), state.segment_counter)
        return Noise(_step(self.start), _step(self.stop), int(in_steps(self.dt)), self.mean, self.stdev, seed)


def _step(time: float) -> int:
    return int(_steps(time))


def _steps(times: ArrayLike) -> Indices:
    """The nearest. Halves all go up, so that a pulse of whole steps keeps its length."""
    return np.floor(np.clip(in_steps(times), 0, NEVER) + 0.5).astype(np.int64)
