"""Lists the synapses that the engine cannot draw. What it can refuse, it refuses before the slow part."""

from copy import deepcopy
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import errors
from pyNN.parameters import LazyArray
from pyNN.random import RandomDistribution

from .pairs import expected_count, pairs_of
from .plasticity import shared_value
from .rows import rows_of
from .synapse_values import over_pairs, rounded_delays, values_at

Columns = dict[str, NDArray[Any]]

SOURCE, TARGET = "presynaptic_index", "postsynaptic_index"
TYPES = {SOURCE: np.int64, TARGET: np.int64, "weight": np.float64, "delay": np.float64}

_MOST_LISTED = 100_000_000  # in a model
_TRIAL_DRAWS = 1000


class Listing:
    def __init__(self, projection: Any, already_listed: int) -> None:
        self._projection = projection
        self._count = already_listed
        self._batches: list[Any] = []

    def run(self, connector: Any) -> Columns:
        projection = self._projection
        expected = expected_count(connector, projection)
        self._refuse_more(expected)
        if (rows := rows_of(connector, projection.shape, projection.shared)) is not None:
            projection.signs.may_mix = True  # a list says what it means
            for name in rows.keys() & projection.shared:
                projection.shared[name] = shared_value(name, rows[name])
            sources, targets = rows["i"].astype(np.int64), rows["j"].astype(np.int64)
            weights, delays = (
                rows[name] if name in rows else values_at(self._array(name), sources, targets)
                for name in ("weight", "delay")
            )
            self.add(sources, targets, weights, delays)
        elif (pairs := pairs_of(connector, projection)) is not None:
            weight, delay = self._array("weight"), self._array("delay")
            deepcopy(projection.signs).check(_first_draws(weight, expected))
            rounded_delays(_first_draws(delay, expected))
            for sources, targets in pairs:
                self.add(
                    sources, targets, values_at(weight, sources, targets), values_at(delay, sources, targets)
                )
                if connector.callback and len(targets):
                    connector.callback(targets[-1] / projection.post.size)
        else:
            if projection.signs.is_open:  # PyNN's code checks weights against the receptor
                projection._guess_receptor_type()
            connector.connect(projection)
        return joined(self._batches)

    def add(self, sources: Any, targets: Any, weights: Any, delays: Any) -> None:
        sources, targets, weights, delays = np.broadcast_arrays(np.ravel(sources), targets, weights, delays)
        for end, indices, size in zip(("source", "target"), (sources, targets), self._projection.shape):
            if np.any((indices < 0) | (indices >= size)):
                raise errors.ConnectionError(f"{end} index out of range")
        self._projection.signs.check(weights)
        self._refuse_more(len(sources))
        self._count += len(sources)
        self._batches.append((sources, targets, weights, rounded_delays(delays)))

    def _array(self, name: str) -> LazyArray:
        return over_pairs(name, self._projection.synapse_type.parameter_space[name], self._projection)

    def _refuse_more(self, count: float) -> None:
        if self._count + count > _MOST_LISTED:
            raise NotImplementedError(
                f"{self._projection.label} is not a native rule, and would bring the listed synapses to "
                f"{self._count + count:,.0f}, where the limit is {_MOST_LISTED:,}"
            )


def joined(batches: list[Any]) -> Columns:
    """From tuples of sources, targets, weights and delays, in which one number may stand for all.

    By source and then target, which is the order in which PyNN's set() takes a list.
    """
    by_column = zip([np.empty(0)] * len(TYPES), *(np.broadcast_arrays(*batch) for batch in batches))
    columns = {
        name: np.concatenate(each).astype(kind) for (name, kind), each in zip(TYPES.items(), by_column)
    }
    order = np.lexsort((columns[TARGET], columns[SOURCE]))
    return {name: column[order] for name, column in columns.items()}


def _first_draws(array: LazyArray, expected: float) -> NDArray[Any]:
    """From a copy of the generator."""
    if not isinstance(array.base_value, RandomDistribution) or array.operations:
        return np.empty(0)
    return np.asarray(deepcopy(array.base_value).next(_TRIAL_DRAWS if expected > 2 * _TRIAL_DRAWS else 0))
