"""Distributions and connection rules, as the model file has them. A connectome takes matrices in them."""

import os
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._core import InputError
from ._matrices import MOST_NUMBERS_IN_TEXT, Matrix
from ._units import bare

Distribution = dict[str, Any]
Number = float | Distribution


@dataclass(frozen=True, eq=False)
class Synapses:
    """Columns of equal length. Indices count within the projection's groups."""

    source: NDArray[Any]
    target: NDArray[Any]
    weight: NDArray[Any]
    delay: NDArray[Any]

    def __post_init__(self) -> None:
        if not len(self.source) == len(self.target) == len(self.weight) == len(self.delay):
            raise InputError("the four columns of listed synapses differ in length")
        _refuse_masks(self.source, self.target, self.weight, self.delay)

    def __len__(self) -> int:
        return len(self.source)


Rule = str | dict[str, Any] | Synapses


def uniform(low: ArrayLike, high: ArrayLike) -> Distribution:
    """As a delay: the target's steps, with both ends included."""
    return {"uniform": [low, high]}


def normal(
    mean: ArrayLike, sd: ArrayLike, *, min: float | None = None, max: float | None = None
) -> Distribution:
    """Only a delay takes `min` and `max`, outside which it is drawn again."""
    bounds = {"min": min, "max": max}
    return {"normal": [mean, sd], **{name: bound for name, bound in bounds.items() if bound is not None}}


def lognormal(mean: ArrayLike, sd: ArrayLike) -> Distribution:
    """The mean and standard deviation of the value itself, not of its logarithm."""
    return {"lognormal": [mean, sd]}


def one_to_one() -> Rule:
    return "one_to_one"


def all_to_all() -> Rule:
    return "all_to_all"


def probability(chance: ArrayLike) -> Rule:
    return {"probability": chance}


def fixed_indegree(count: ArrayLike) -> Rule:
    return {"fixed_indegree": count}


def fixed_outdegree(count: ArrayLike) -> Rule:
    return {"fixed_outdegree": count}


def fixed_total(count: ArrayLike) -> Rule:
    return {"fixed_total": count}


def gaussian(sigma: float, outdegree: int) -> Rule:
    """Targets around each source's place on the unit square. Both populations need a shape."""
    return {"gaussian": {"sigma": sigma, "outdegree": outdegree}}


def convolution(
    kernel: ArrayLike, *, stride: int | Sequence[int] = 1, padding: int | Sequence[int] | Literal["same"] = 0
) -> Rule:
    """As PyTorch's conv2d, with a kernel of shape (target maps, source maps, rows, columns).

    Both populations need a shape. A side for maps may be left out where a population has only one.
    """
    kernel = bare(kernel)
    if np.ma.is_masked(kernel):
        raise InputError("a kernel takes numbers, not masked ones: use filled(0)")
    try:
        weights = np.array(kernel, np.float64)
    except (TypeError, ValueError) as error:
        raise InputError(f"a kernel is an array of numbers: {error}") from None
    keys: dict[str, Any] = {"kernel": weights}
    if weights.size > MOST_NUMBERS_IN_TEXT:
        keys = {"kernel": Matrix(weights.ravel(), weights.shape[-1]), "shape": weights.shape}
    return {"convolution": {**keys, "stride": stride, "padding": padding}}


def from_file(path: str | os.PathLike[str]) -> Rule:
    """A CSV file with the columns source, target, weight and delay."""
    return {"file": str(Path(path).absolute())}


def listed(source: ArrayLike, target: ArrayLike, weight: ArrayLike, delay: ArrayLike) -> Synapses:
    """One synapse for each element. A single number stands for a whole column.

    Sources of shape (n, 1) and targets of shape (1, m) span a grid.
    """
    source, target, weight, delay = map(bare, (source, target, weight, delay))
    try:
        given = [np.array(each, float) for each in (source, target, weight, delay)]
        columns = np.broadcast_arrays(*_as_columns(given))
    except ValueError as error:
        raise InputError(f"listed synapses need four columns of numbers, of equal length: {error}") from None
    _refuse_masks(source, target, weight, delay)
    return Synapses(*(column.ravel() for column in columns))


def _as_columns(given: list[NDArray[np.float64]]) -> list[NDArray[np.float64]]:
    """NumPy would cross a column of shape (n, 1) with a flat one. Only sources and targets span a grid."""
    source, target = given[:2]
    if sum(side != 1 for side in np.broadcast(source, target).shape) > 1:
        could_pair = source.size == target.size > 1 and all(each.squeeze().ndim <= 1 for each in given)
        if could_pair and 1 in (source.ndim, target.ndim):
            raise ValueError(
                f"sources of shape {source.shape} and targets of shape {target.shape} may be pairs or a "
                "grid. For pairs use ravel(), and for a grid give both two dimensions"
            )
        return given
    flat = [each.squeeze() for each in given]
    return flat if all(each.ndim <= 1 for each in flat) else given


def _refuse_masks(source: ArrayLike, target: ArrayLike, weight: ArrayLike, delay: ArrayLike) -> None:
    """NumPy would take what lies under a mask, and True and False for the indices 1 and 0."""
    if any(np.ma.is_masked(each) for each in (source, target, weight, delay)):
        raise InputError("listed synapses take numbers, not masked ones: leave those out of every column")
    if any(np.asarray(each).dtype == bool for each in (source, target)):
        raise InputError("source and target are indices, not a mask: use np.flatnonzero(mask)")
