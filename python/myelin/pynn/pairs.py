"""The pairs of cells that each of PyNN's rules joins.

A generator is drawn from as PyNN would, so that a seed gives the same pairs here wherever PyNN's are right.
"""

import warnings
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import connectors, errors
from pyNN.parameters import LazyArray

from .generators import live, usable
from .simulator import Indices
from .synapse_values import bound, distances

Pairs = Iterator[tuple[Indices, Indices]]  # batches of sources and their targets


def pairs_of(connector: Any, projection: Any) -> Pairs | None:
    """None for a connector with a connect() of its own."""
    rule = _RULES.get(type(connector).connect)
    return rule(connector, projection) if rule else None


def expected_count(connector: Any, projection: Any) -> float:
    """Of synapses, or 0 where only the listing can tell."""
    sources, targets = projection.shape
    rule, n = _RULES.get(type(connector).connect), getattr(connector, "n", None)
    if rule in (_all_to_all, _fixed_probability):
        share = 0.5 if connector.allow_self_connections == "NoMutual" else 1
        return float(share * sources * targets * min(getattr(connector, "p_connect", 1), 1))
    times = {_fixed_number_pre: targets, _fixed_number_post: sources, _fixed_total: 1}
    return float(n * times[rule]) if rule in times and isinstance(n, int) else 0


def _ids(cells: Any) -> Indices:
    return np.array(cells.all_cells, np.int64)


def _twins(cells: Any, others: Any) -> Indices:
    """For each cell, its index among the others, or -1."""
    twins = np.full(cells.size, -1)
    _, here, there = np.intersect1d(_ids(cells), _ids(others), return_indices=True)
    twins[here] = there
    return twins


def _by_target(connector: Any, projection: Any, chosen: Callable[[Indices, int], Any]) -> Pairs:
    """`chosen(sources, target)` says which of all the sources to join to that target."""
    allowed = getattr(connector, "allow_self_connections", True)
    sources, twins = np.arange(projection.pre.size), _twins(projection.post, projection.pre)
    also_targets = _twins(projection.pre, projection.post) >= 0
    for target, twin in enumerate(twins.tolist()):
        joined = np.full(len(sources), np.ravel(chosen(sources, target)), bool)
        if twin >= 0 and not allowed:
            joined[twin] = False
        elif twin >= 0 and allowed == "NoMutual":
            joined[: twin + 1] &= ~also_targets[: twin + 1]
        yield sources[joined], np.full(joined.sum(), target)


def _by_chance(connector: Any, projection: Any, chance: Callable[[Indices, int], Any]) -> Pairs:
    rng = usable(connector.rng)
    return _by_target(
        connector,
        projection,
        lambda sources, target: rng.next(len(sources)) < np.ravel(chance(sources, target)),
    )


def _all_to_all(connector: Any, projection: Any) -> Pairs:
    return _by_target(connector, projection, lambda *_: True)


def _fixed_probability(connector: Any, projection: Any) -> Pairs:
    return _by_chance(connector, projection, lambda *_: connector.p_connect)


def _by_distance(connector: Any, projection: Any) -> Pairs:
    between = distances(projection)
    return _by_chance(
        connector, projection, lambda *pair: connector.distance_function(np.ravel(between[pair]))
    )


def _by_index(connector: Any, projection: Any) -> Pairs:
    return _by_chance(connector, projection, bound(connector.index_expression, projection))


def _one_to_one(connector: Any, projection: Any) -> Pairs:
    sources, targets = projection.shape
    if sources != targets:
        warnings.warn(f"OneToOneConnector from {sources} cells to {targets} leaves some out", stacklevel=2)
    yield np.arange(min(sources, targets)), np.arange(min(sources, targets))


def _array(connector: Any, projection: Any) -> Pairs:
    array = connector.array
    if isinstance(array, list | tuple | np.ndarray):
        array = np.asarray(array)
    matrix = LazyArray(array, projection.shape)

    def column(sources: Indices, target: int) -> NDArray[Any]:
        given = matrix[sources, target]
        values = np.ravel(given.toarray() if hasattr(given, "toarray") else given)
        if (wrong := values[(values != 0) & (values != 1)]).size:
            raise errors.ConnectionError(f"an ArrayConnector's array must be true or false, not {wrong[0]}")
        return values

    return _by_target(connector, projection, column)


def _clone(connector: Any, projection: Any) -> Pairs:
    reference = connector.reference_projection
    for own, other in ((projection.pre, reference.pre), (projection.post, reference.post)):
        if not np.array_equal(_ids(own), _ids(other)):
            raise errors.ConnectionError(f"a CloneConnector needs the cells of {reference.label}")
    yield reference.columns()["presynaptic_index"], reference.columns()["postsynaptic_index"]


def _excluded(connector: Any, cells: Any, others: Any) -> Indices:
    """For each cell, the index of the one among the others that it may not join, or -1."""
    twins = _twins(cells, others)
    if connector.allow_self_connections == "NoMutual" and np.any(twins >= 0):
        raise NotImplementedError(
            f'allow_self_connections="NoMutual" is not supported by {type(connector).__name__}'
        )
    return np.full(cells.size, -1) if connector.allow_self_connections else twins


def _counts(connector: Any, size: int) -> list[int]:
    counts = np.full(size, connector.n) if isinstance(connector.n, int) else live(connector.n).next(size)
    if (wrong := counts[(counts % 1 != 0) | (counts < 0)]).size:
        raise errors.ConnectionError(f"n of a {type(connector).__name__} must be a count, not {wrong[0]}")
    return [int(count) for count in counts]


def _choose(
    connector: Any, count: int, size: int, excluded: Indices, shuffled: Callable[[int, int], Any]
) -> Indices:
    """From range(size) without the ascending `excluded`. `shuffled(n, k)` picks k of range(n)."""
    choices = size - len(excluded)
    if count == 0:
        return np.empty(0, np.int64)
    if choices == 0:
        raise errors.ConnectionError("with allow_self_connections=False a cell has no other to connect to")
    if connector.with_replacement:
        chosen, open_places = np.empty(count, np.int64), np.arange(count)
        while len(open_places):
            chosen[open_places] = usable(connector.rng).next(
                len(open_places), "uniform_int", {"low": 0, "high": size}
            )
            open_places = open_places[np.isin(chosen[open_places], excluded)]
        return chosen
    # As PyNN has it: none is taken again until all have been taken.
    rounds, rest = divmod(count, choices)
    ranks = np.concatenate(
        [np.arange(rounds * choices) % choices, shuffled(choices, rest) if rest else []]
    ).astype(np.int64)
    return ranks + np.searchsorted(excluded - np.arange(len(excluded)), ranks, "right")


def _fixed_number(connector: Any, cells: Any, others: Any) -> Pairs:
    """For each cell in turn: the others that it is joined with, and itself as often."""
    rng, excluded = usable(connector.rng), _excluded(connector, cells, others)
    for cell, count in enumerate(_counts(connector, cells.size)):
        own = excluded[cell : cell + 1]
        yield (
            _choose(
                connector, count, others.size, own[own >= 0], lambda n, k: rng.permutation(np.arange(n))[:k]
            ),
            np.full(count, cell),
        )


def _fixed_number_pre(connector: Any, projection: Any) -> Pairs:
    return _fixed_number(connector, projection.post, projection.pre)


def _fixed_number_post(connector: Any, projection: Any) -> Pairs:
    targets, sources = zip(*_fixed_number(connector, projection.pre, projection.post))
    yield np.concatenate(sources), np.concatenate(targets)


def _fixed_total(connector: Any, projection: Any) -> Pairs:
    sources, targets = projection.shape
    twins = _excluded(connector, projection.pre, projection.post)
    excluded = (np.arange(sources) * targets + twins)[twins >= 0]

    def shuffled(size: int, count: int) -> Any:
        """Without a permutation of all pairs."""
        seed = usable(connector.rng).next(3, "uniform_int", {"low": 0, "high": 2**31})
        return np.random.default_rng(seed).choice(size, count, replace=False)

    yield np.divmod(
        _choose(connector, _counts(connector, 1)[0], sources * targets, excluded, shuffled), targets
    )


_RULES: dict[Any, Callable[[Any, Any], Pairs]] = {
    connectors.AllToAllConnector.connect: _all_to_all,
    connectors.ArrayConnector.connect: _array,
    connectors.CloneConnector.connect: _clone,
    connectors.DistanceDependentProbabilityConnector.connect: _by_distance,
    connectors.FixedNumberPostConnector.connect: _fixed_number_post,
    connectors.FixedNumberPreConnector.connect: _fixed_number_pre,
    connectors.FixedProbabilityConnector.connect: _fixed_probability,
    connectors.FixedTotalNumberConnector.connect: _fixed_total,
    connectors.IndexBasedProbabilityConnector.connect: _by_index,
    connectors.OneToOneConnector.connect: _one_to_one,
}
