"""A population's values for each neuron, kept as arrays until the model is written."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._core import InputError
from ._units import bare

_EXACT_INTEGERS = 2**53


@dataclass(frozen=True, eq=False)
class Values:
    numbers: NDArray[np.float64]  # as an array file has them

    def as_text(self) -> object:
        """As the model file itself would have them."""
        return {"values": self.numbers.tolist()}


@dataclass(frozen=True, eq=False)
class SpikeTicks(Values):
    """Its numbers are pairs of a neuron and a tick, by neuron."""

    neurons: int

    def as_text(self) -> object:
        trains: list[list[float]] = [[] for _ in range(self.neurons)]
        for neuron, tick in self.numbers.reshape(-1, 2).tolist():
            trains[int(neuron)].append(int(tick) if tick.is_integer() else tick)
        return trains


def for_each_neuron(name: str, value: Any, size: int) -> Any:
    """`Values` for a sequence of numbers. Anything else is left for the loader to judge."""
    if isinstance(value, dict) and value.keys() == {"values"} and _is_sequence(value["values"]):
        value = value["values"]
    value = bare(value)
    if not _is_sequence(value):
        return value
    if name == "spike_ticks":
        return _spike_ticks(np.asanyarray(value) if hasattr(value, "__array__") else value, size)
    if getattr(value, "ndim", 1) > 1:
        raise InputError(f"{name} is a number or a flat sequence, not one of shape {value.shape}")
    numbers = _flat(value)
    return {"values": value} if numbers is None else Values(numbers)


def _spike_ticks(lists: Any, size: int) -> Any:
    if len(lists) != size or not size:
        return [[]] * len(lists)  # only their number matters to the refusal
    trains = [train for each in lists if (train := _flat(each)) is not None]
    if len(trains) < size:
        return lists
    ticks = np.concatenate(trains)
    if (ticks >= _EXACT_INTEGERS).any():
        return lists
    neurons = np.repeat(np.arange(size), [len(each) for each in trains])
    return SpikeTicks(np.column_stack([neurons, ticks]).ravel(), size)


def _is_sequence(value: Any) -> bool:
    return isinstance(value, list | tuple | range) or (hasattr(value, "__array__") and np.ndim(value) > 0)


def _flat(values: Any) -> NDArray[np.float64] | None:
    """A copy, if it is a flat sequence of real numbers."""
    if hasattr(values, "__array__"):
        array = np.asarray(values)
        if array.ndim != 1 or np.ma.is_masked(values):
            return None
        if array.dtype.kind in "iuf":
            return array.astype(np.float64)
        values = array
    elif not _is_sequence(values):
        return None
    # NumPy would also take True, and text.
    for kind in set(map(type, values)):
        if issubclass(kind, bool | np.timedelta64) or not issubclass(
            kind, int | float | np.integer | np.floating
        ):
            return None
    return np.array(values, np.float64)
