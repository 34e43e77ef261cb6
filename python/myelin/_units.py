"""Numbers that carry a unit, which NumPy would drop without a word."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ._core import InputError

_BARE_TYPES = {int, float, str, np.float64, np.float32, np.int64, np.int32}
# Of the quantities of Neo and Pint, of Brian2, and of Astropy and unyt.
_MARKS = ("dimensionality", "is_dimensionless", "to_value")


def bare(value: Any) -> Any:
    """For a model, in which all times are in ms. Other units depend on the cell, so none is converted."""
    if type(value) in _BARE_TYPES or (type(value) is np.ndarray and value.dtype.kind == "f"):
        return value  # at once, since a closed loop comes here at every step
    return for_each_part(value, lambda part: in_units(part, ("ms",), ("mV", "Hz")))


def for_each_part(value: Any, change: Callable[[Any], Any]) -> Any:
    """Applies `change` to whatever in it is no plain number, list, tuple or array of objects."""
    if type(value) in _BARE_TYPES:
        return value
    if type(value) is np.ndarray and value.dtype == object:
        return np.frompyfunc(lambda part: for_each_part(part, change), 1, 1)(value)
    if not isinstance(value, list | tuple):
        return change(value)
    if set(map(type, value)) <= _BARE_TYPES:
        return value
    if any(map(np.ma.is_masked, value)):
        raise InputError("a list takes numbers, not masked ones: use filled() or compressed()")
    parts = [for_each_part(part, change) for part in value]
    return tuple(parts) if isinstance(value, tuple) else parts


def has_unit(value: Any) -> bool:
    return any(hasattr(type(value), mark) for mark in _MARKS)


def in_units(value: Any, converted: Sequence[str], kept: Sequence[str] = ()) -> Any:
    """One of Neo's quantities in whichever of `converted` fits, or as it is if it has one of `kept`."""
    if getattr(getattr(value, "dtype", None), "kind", None) in ("m", "M"):
        raise InputError(f"times are numbers of ms, not {value.dtype}: divide by np.timedelta64(1, 'ms')")
    if hasattr(type(value), "multiplexed"):  # Neo's list of spike trains
        return [in_units(train, converted) for train in value]
    if not has_unit(value):
        return value
    if hasattr(value, "rescale"):
        for unit in (*converted, *kept, "dimensionless"):
            # To Neo any dimensionless number, such as one in Hz * ms, is an angle in radians.
            if unit == "deg" and not _has_angle(value):
                continue
            try:
                factor = float(value.units.rescale(unit))
            except ValueError:
                continue
            if unit not in kept or factor == 1:
                return value.magnitude * factor
    unit = getattr(value, "dimensionality", "a unit")
    raise InputError(
        f"a {type(value).__name__} in {unit} is not converted: give plain numbers in the model's units"
    )


def _has_angle(quantity: Any) -> bool:
    return any(
        unit.name == "radian" or (unit.definition is not unit and _has_angle(unit.definition))
        for unit in quantity.dimensionality
    )
