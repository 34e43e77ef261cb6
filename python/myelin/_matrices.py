"""A connectome's matrices, kept as arrays until the model is written."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from ._core import InputError
from ._neuron_values import Values
from ._units import bare

MOST_NUMBERS_IN_TEXT = 10_000


@dataclass(frozen=True, eq=False)
class Matrix(Values):
    """Its numbers go row by row."""

    columns: int

    def as_text(self) -> object:
        return self.numbers.reshape(-1, self.columns).tolist()


def with_matrices(name: str, value: Any, shape: tuple[int, int]) -> Any:
    """`Matrix` in place of each two-dimensional array, also within a rule or a distribution."""
    if isinstance(value, Mapping):
        return {key: with_matrices(name, each, shape) for key, each in value.items()}
    value = bare(value)
    if isinstance(value, list | tuple) and not all(_dimensions(row) == 1 for row in value):
        return [with_matrices(name, each, shape) for each in value]
    if _dimensions(value) == 0:
        return value
    if np.ma.is_masked(value):
        raise InputError(f"{name} takes numbers, not masked ones: use filled(0)")
    try:
        numbers = np.array(value, np.float64)
    except (TypeError, ValueError) as error:
        raise InputError(f"{name} takes a matrix of numbers: {error}") from None
    if numbers.shape != shape or not numbers.size:
        raise InputError(
            f"{name} needs a row for each source and a column for each target, which is the shape {shape}, "
            f"not {numbers.shape}"
        )
    return Matrix(numbers.ravel(), shape[1])


def _dimensions(value: Any) -> int:
    """Unlike np.ndim(), this takes lists whose items differ in shape."""
    if isinstance(value, list | tuple):
        return 1 + (_dimensions(value[0]) if value else 0)
    return int(getattr(value, "ndim", 0))
