"""Current sources whose amplitude is constant between steps."""

import math
import warnings
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import common
from pyNN.parameters import ParameterSpace
from pyNN.standardmodels import StandardCurrentSource, electrodes

from .models import SameNames
from .populations import Cells, parts_of
from .simulator import NEVER, snapped, state

Step = tuple[int, int, float]  # first tick, the tick after the last, nA


class CurrentSource(StandardCurrentSource):
    def __init__(self, **parameters: Any) -> None:
        object.__setattr__(self, "_values", {})
        super().__init__(**parameters)
        self.targets: list[Cells] = []
        self.set_native_parameters(self.native_parameters)
        self._delivered: list[Step] = []
        state.all(CurrentSource).append(self)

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
        if self not in state.all(CurrentSource):  # it was made before setup()
            self.targets, self._delivered = [], []
            state.all(CurrentSource).append(self)
        self.targets += parts

    def set_native_parameters(self, parameters: ParameterSpace) -> None:
        parameters.shape = (1,)
        values = dict(self._values)
        for name, value in parameters.evaluate(simplify=True).items():
            values[name] = np.array(value.value, float) if hasattr(value, "value") else float(value)
        self._check(values)
        self._values.update(values)

    def _check(self, values: dict[str, Any]) -> None:
        raise NotImplementedError

    def get_native_parameters(self) -> ParameterSpace:
        return ParameterSpace(self._values, self.get_schema(), (1,))

    def steps(self) -> Iterator[Step]:
        raise NotImplementedError

    def note_run(self, start: int, stop: int) -> None:
        self._delivered += within(self.steps(), start, stop)

    def restart(self) -> None:
        self._delivered = []

    def record(self) -> None:
        """The current is always known, so there is nothing to switch on."""

    def _get_data(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        amplitudes = np.zeros(int(state.t) + 1)
        for start, stop, amplitude in [*self._delivered, *within(self.steps(), int(state.t), NEVER)]:
            amplitudes[start:stop] = amplitude
        return np.arange(len(amplitudes), dtype=float), amplitudes


class DCSource(SameNames, CurrentSource, electrodes.DCSource):
    def _check(self, values: dict[str, Any]) -> None:
        start, stop = values["start"], values["stop"]
        if values["amplitude"] and start < stop and _tick(start) == _tick(stop):
            warnings.warn(
                f"a DCSource from {start} to {stop} ms is too short for the 1 ms step", stacklevel=2
            )

    def steps(self) -> Iterator[Step]:
        yield _tick(self.start), _tick(self.stop), self.amplitude


class StepCurrentSource(SameNames, CurrentSource, electrodes.StepCurrentSource):
    def _check(self, values: dict[str, Any]) -> None:
        times = values["times"]
        if not (np.all(times >= 0) and np.all(np.diff(times) > 0)):
            raise ValueError("a StepCurrentSource's times must increase from 0 or later")
        if len({_tick(time) for time in times}) < len(times):
            warnings.warn(
                "of a StepCurrentSource's times in one 1 ms step, only the last counts", stacklevel=2
            )

    def steps(self) -> Iterator[Step]:
        if len(self.times) != len(self.amplitudes):
            raise ValueError("a StepCurrentSource needs as many amplitudes as times")
        ticks = [_tick(time) for time in self.times]
        return zip(ticks, [*ticks[1:], NEVER], self.amplitudes.tolist())


def within(steps: Iterable[Step], start: int, end: int) -> list[Step]:
    clipped = ((max(first, start), min(stop, end), amplitude) for first, stop, amplitude in steps)
    return [(first, stop, amplitude) for first, stop, amplitude in clipped if first < stop and amplitude]


def _tick(time: float) -> int:
    """The nearest. Halves all go up, so that a pulse of whole ms keeps its length."""
    return math.floor(snapped(np.clip(time, 0, NEVER)) + 0.5)
