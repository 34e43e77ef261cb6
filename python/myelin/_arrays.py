"""Reads the arrays that a script gives for sensors and interventions, and refuses ambiguous ones."""

import operator
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._core import InputError
from ._units import bare
from .records import SensorInfo

Sample = NDArray[np.float32]


def sample(sensor: SensorInfo | None, values: ArrayLike) -> Sample:
    array = _numbers(values, "a sample")
    if array.ndim > 1:
        raise InputError(f"a sample is a flat sequence, not one of shape {array.shape}")
    if sensor is None or sensor.kind != "spikes":
        return array.astype(np.float32, copy=False)
    if array.dtype.kind == "b":
        if array.shape != (sensor.channels,):
            raise InputError(
                f"a mask for sensor {sensor.name} has {sensor.channels} values, not {array.size}"
            )
        array = np.flatnonzero(array)
    elif array.dtype.kind == "f" and (array != np.floor(array)).any():
        raise InputError(f"sensor {sensor.name} takes the indices of channels that fire, not fractions")
    return array.astype(np.float32, copy=False)


def series(sensor: SensorInfo | None, values: Any) -> list[Sample | None] | None:
    """A sample or None for each tick of a step, unless `values` is one sample."""
    if isinstance(values, np.ndarray):
        if values.ndim != 2:
            return None
        if sensor is not None and sensor.kind == "spikes" and values.dtype.kind != "b":
            raise InputError(
                f"sensor {sensor.name} takes flat indices, not coordinates of shape {values.shape}: "
                "if each row is one tick's, pass list(array)"
            )
    elif not (isinstance(values, list) and values and (values[0] is None or np.iterable(values[0]))):
        return None
    if any(row is not None and not np.iterable(row) for row in values):
        raise InputError("a list of samples has a sequence or None for each tick, and no single numbers")
    return [None if row is None else sample(sensor, row) for row in values]


def same_and_series(
    sensors: Mapping[str, SensorInfo], samples: Mapping[str, Any] | None
) -> tuple[dict[str, Sample], dict[str, list[Sample | None]]]:
    """A step's samples: of the sensors that have one for all its ticks, and of the others."""
    same, by_tick = {}, {}
    for name, values in (samples or {}).items():
        if (each := series(sensors.get(name), values)) is None:
            same[name] = sample(sensors.get(name), values)
        else:
            by_tick[name] = each
    return same, by_tick


def parameter(name: str, values: ArrayLike) -> NDArray[np.float64]:
    array = _numbers(values, name)
    if array.dtype.kind == "b":
        raise InputError(f"{name} takes numbers, not a mask: pick cells with neurons=np.flatnonzero(mask)")
    if array.squeeze().ndim > 1:
        raise InputError(f"{name} is a number or a flat sequence, not one of shape {array.shape}")
    return array.astype(np.float64).ravel()


def spike_ticks(lists: Any) -> list[list[float]]:
    try:
        return [[time(each) for each in ticks] for ticks in bare(lists)]
    except TypeError as error:
        raise InputError(
            f"spike_ticks has a sequence of times, in whole numbers of steps, for each neuron: {error}"
        ) from None


def indices(
    neurons: ArrayLike | None, name: str = "neurons", whole: str = "group"
) -> NDArray[np.int64] | None:
    if neurons is None:
        return None
    array = _numbers(neurons, name)
    if array.dtype.kind not in "iu" or array.ndim != 1:
        raise InputError(f"{name} is a flat sequence of indices within the {whole}")
    return array.astype(np.int64)


def tick(value: Any) -> int:
    """The bindings would take True for 1, and cut a NumPy float's fraction off."""
    if isinstance(value, bool | np.bool_):
        raise TypeError(f"ticks are whole numbers, not {value}")
    ms = bare(value)
    return int(ms) if ms is not value and np.ndim(ms) == 0 and ms % 1 == 0 else operator.index(ms)


def time(value: Any) -> float:
    """In ticks, with a fraction for a step within one."""
    value = bare(value)
    return float(value) if isinstance(value, float | np.floating) else tick(value)


def _numbers(values: ArrayLike, what: str) -> NDArray[Any]:
    values = bare(values)
    try:
        array = np.asarray(values)
    except (TypeError, ValueError, OverflowError) as error:
        raise InputError(f"{what} takes a flat sequence of numbers: {error}") from None
    if array.dtype.kind not in "biuf":
        raise InputError(f"{what} takes a flat sequence of real numbers, not of {array.dtype}")
    if np.ma.is_masked(values):
        raise InputError(f"{what} takes numbers, not masked ones: use filled() or compressed()")
    return array


def seed(value: int) -> int:
    if isinstance(value, bool) or not hasattr(value, "__index__") or not 0 <= operator.index(value) < 2**63:
        raise InputError(f"a seed is a whole number from 0 to 2**63 - 1, not {value!r}")
    return operator.index(value)
