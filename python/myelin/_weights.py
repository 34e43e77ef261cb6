"""Names a projection's synapses as the nodes do, none of which knows their places in the whole list."""

import numpy as np
from numpy.typing import NDArray

from . import _core
from ._core import InputError
from .rules import Synapses


class SynapseKeys:
    def __init__(self, synapses: Synapses) -> None:
        self._order = np.lexsort((synapses.delay, synapses.target, synapses.source))
        self._keys = np.empty(len(self._order), np.uint64)
        self._keys[self._order] = _core.synapse_keys(
            np.asarray(synapses.source)[self._order], np.asarray(synapses.target)[self._order]
        )

    def name(
        self, weights: NDArray[np.float64], chosen: NDArray[np.int64] | None
    ) -> tuple[NDArray[np.float64], NDArray[np.uint64]]:
        """The weights of all synapses, or of the chosen ones, and their keys, in the order of those."""
        count = len(self._keys if chosen is None else chosen)
        if len(weights) not in (1, count):
            raise InputError(
                f"weights has {len(weights)} values: give one, or one for each of the {count} synapses"
            )
        if chosen is None:
            return weights[self._order], self._keys[self._order]
        if len(np.unique(chosen)) < count or np.any((chosen < 0) | (chosen >= len(self._keys))):
            raise InputError(f"synapses must be indices, each once, from 0 to {len(self._keys) - 1}")
        order = np.argsort(self._keys[chosen])
        return np.broadcast_to(weights, count)[order], self._keys[chosen[order]]
