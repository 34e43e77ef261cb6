"""Changes to a population's arrays, in as little memory as they allow, since a trial keeps them all."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .populations import Parameters, Population
from .simulator import Indices


class Patch(NamedTuple):
    population: Population
    cells: Indices
    name: str
    values: NDArray[Any]

    @staticmethod
    def of(population: Population, chosen: NDArray[np.bool_], name: str, values: NDArray[Any]) -> "Patch":
        """`chosen` and `values` have an entry for each cell."""
        cells, values = np.flatnonzero(chosen), values[chosen]
        if len(cells) and cells[-1] - cells[0] == len(cells) - 1:
            cells = population.indices[cells[0] : cells[-1] + 1]
        if len(cells) > 1 and not differing(values, values[:1]).any():
            values = np.broadcast_to(values[:1].copy(), len(cells))
        return Patch(population, cells, name, values)


def differing(new: NDArray[Any], old: NDArray[Any]) -> NDArray[np.bool_]:
    """A train of spikes that has been set anew counts, whatever its times."""
    if new.dtype != object:
        return np.asarray(new != old)
    return np.array([now is not was for now, was in zip(new, np.broadcast_to(old, new.shape))], bool)


def patches_between(old: dict[Population, Parameters], new: dict[Population, Parameters]) -> list[Patch]:
    return [
        Patch.of(population, differing(values, old[population][name]), name, values)
        for population, parameters in new.items()
        if parameters is not old[population]
        for name, values in parameters.items()
        if values is not old[population][name]
    ]


def patched(old: dict[Population, Parameters], patches: list[Patch]) -> dict[Population, Parameters]:
    new = dict(old)
    for population, cells, name, values in patches:
        new[population] = {**new[population], name: new[population][name].copy()}
        new[population][name][cells] = values
    return new
