"""Which weights a projection takes, and on which receptor each acts."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from pyNN import errors
from pyNN.standardmodels.base import excitatory_receptor_types, inhibitory_receptor_types

_NAMES = {1: excitatory_receptor_types, -1: inhibitory_receptor_types}
_STANDARD = {1: "excitatory", -1: "inhibitory"}


def default_receptor(kinds: Sequence[str], sign: int) -> str:
    """PyNN takes the first for positive weights and the second for negative ones. Names overrule that."""
    if _STANDARD[sign] in kinds:
        return _STANDARD[sign]
    by_place = kinds[1 if sign < 0 and len(kinds) > 1 else 0]
    if by_place not in _NAMES[-sign]:
        return by_place
    return next((kind for kind in kinds if kind in _NAMES[sign]), by_place)


class Signs:
    """As in NEST, a weight's sign in the model picks the receptor, unless it is one of a PointNeuron's."""

    def __init__(self, receptor: str | None, targets: Any, safe: bool, is_composed: bool) -> None:
        kinds, self._conducts = targets.receptor_types, bool(targets.conductance_based)
        named = receptor or default_receptor(kinds, 1)
        effect = next((sign for sign, names in _NAMES.items() if named in names), 0)
        # PyNN's inhibitory conductances are positive, and the model file's are negative.
        self.in_model = -1 if named == "inhibitory" and self._conducts else 1
        self.remark = _STANDARD.get(effect) if self._conducts else None  # for a saved file
        self.is_open = receptor is None and not self._conducts  # the weights say what the receptor is
        self.receptors = {
            sign: named if is_composed and not self.is_open else default_receptor(kinds, sign)
            for sign in _NAMES
        }
        self.picks = self.receptors[1] != self.receptors[-1]
        self.may_mix = not safe
        if self._conducts:
            self.allowed = (1, -1) if self.picks and not safe else (1,)
        else:
            self.allowed = (effect,) if effect and safe and not self.is_open else (1, -1)
        self.seen: set[int] = set()

    def factors(self, sign: int) -> dict[str, float]:
        """The `receptor` of a cell of equations, for the model's weights of that sign."""
        return {self.receptors[sign]: sign if self._conducts and self.picks else self.in_model}

    def check(self, weights: Any) -> None:
        if not np.all(np.isfinite(weights)):
            raise errors.ConnectionError("a synapse's weight must be a finite number")
        signs = {sign for sign in (1, -1) if np.any(sign * weights > 0)}
        if not signs <= set(self.allowed):
            raise errors.ConnectionError(
                "Weights must be positive for conductance-based and/or excitatory synapses"
                if 1 in self.allowed
                else "Weights must be negative for current-based, inhibitory synapses"
            )
        if len(self.seen | signs) > 1 and not self.may_mix:
            raise errors.ConnectionError(
                "Weights must be either all positive or all negative, unless the connector has safe=False"
            )
        self.seen |= signs
