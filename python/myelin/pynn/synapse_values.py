"""Works out weights and delays for given synapses, and checks them."""

from copy import copy
from typing import Any

import numpy as np
from pyNN import errors
from pyNN.core import IndexBasedExpression
from pyNN.parameters import LazyArray

from .generators import live
from .simulator import Floats, Indices, in_steps, in_ticks, is_steps, state
from .units import plain

LONGEST_DELAY = 255


def rounded_delays(delays: Any) -> Any:
    """In ms, at the nearest step. Halves go up, as in NEST."""
    steps = np.floor(np.asarray(delays, float) * state.steps_per_ms + 0.5)
    if (wrong := np.asarray(delays)[~((steps >= 1) & (steps <= LONGEST_DELAY * state.steps_per_ms))]).size:
        raise NotImplementedError(
            f"a delay of {wrong[0]:g} ms is not supported: "
            f"delays are from setup()'s timestep of {state.dt:g} ms to {LONGEST_DELAY} ms"
        )
    return steps / state.steps_per_ms


def exact_delay(delay: float) -> float:
    """One for a whole projection is not rounded, since that would shift all its spikes the same way."""
    rounded_delays(delay)
    if not is_steps(delay):
        raise NotImplementedError(
            f"a delay of {delay:g} ms is not a number of {state.dt:g} ms steps: give setup() another timestep"
        )
    return in_ticks(int(in_steps(delay)))


def distances(projection: Any) -> LazyArray:
    pre, post = (np.asarray(cells.positions, float).T for cells in (projection.pre, projection.post))
    between = projection.space.distance_generator(pre.__getitem__, post.__getitem__)
    return LazyArray(between, shape=projection.shape)


def bound(expression: Any, projection: Any) -> Any:
    """An IndexBasedExpression that can look at its projection, and still serve others."""
    own = copy(expression)
    own.projection = projection
    return own


def over_pairs(name: str, value: LazyArray, projection: Any) -> LazyArray:
    """A number, matrix, distribution or function, as a lazy array of sources by targets."""
    array = live(value)
    try:
        array.shape = projection.shape
    except ValueError:
        raise errors.InvalidDimensionsError(
            f"{name} has the shape {value.shape}, where sources by targets are {projection.shape}"
        ) from None
    if isinstance(array.base_value, IndexBasedExpression):
        array.base_value = bound(array.base_value, projection)
    elif callable(array.base_value):
        return array(distances(projection))
    return array


def values_at(array: LazyArray, sources: Indices, targets: Indices) -> Floats:
    """Target by target, which is how PyNN calls functions and draws numbers."""
    if array.is_homogeneous:
        return np.full(len(sources), array.evaluate(simplify=True), float)
    values = np.empty(len(sources))
    order = np.argsort(targets, kind="stable")
    distinct, firsts = np.unique(targets[order], return_index=True)
    for target, rows in zip(distinct.tolist(), np.split(order, firsts[1:])):
        column = plain(array[sources[rows], target])
        values[rows] = np.ravel(column.toarray() if hasattr(column, "toarray") else column)
    return values
