"""Weights that a script sets between two run() calls."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from ..rules import Synapses
from .simulator import Floats, Indices, state

MOST_SYNAPSES = 10**7  # whose weights can wait in the input log for one tick
_AT_ONCE = 2**19  # well within what one intervention may hold


class WeightChange(NamedTuple):
    time: int
    projection: int  # of the model
    rows: Indices  # of its synapses()
    weights: Floats


def by_ends(synapses: Synapses) -> Indices:
    """The rows by source, target and delay, which is how synapses that learn are listed."""
    return np.lexsort((synapses.delay, synapses.target, synapses.source))


def weight_changes(rows: dict[int, Indices], weights: Floats) -> Iterator[WeightChange]:
    """`weights` has one for each of those projections' rows in turn, or NaN where it stays."""
    first = 0
    for projection, own in rows.items():
        changed = np.flatnonzero(~np.isnan(weights[first : first + len(own)]))
        for start in range(0, len(changed), _AT_ONCE):
            some = changed[start : start + _AT_ONCE]
            yield WeightChange(state.now, projection, own[some], weights[first + some])
        first += len(own)
