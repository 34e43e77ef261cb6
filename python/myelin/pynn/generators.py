"""Every draw advances the script's own generator.

PyNN draws from copies, so that two populations, two parameters or two trials get the same numbers.
"""

from copy import copy
from typing import Any

from lazyarray import larray
from pyNN import random
from pyNN.random import NumpyRNG, RandomDistribution

from .simulator import hashed, state

_PYNN_DEFAULT_SEED = 151985012  # of a connector that is given no generator


class NativeRNG(random.NativeRNG):
    def next(self, *arguments: Any, **keywords: Any) -> Any:
        return usable(self).next(*arguments, **keywords)


def usable(rng: Any) -> Any:
    """A NativeRNG has no state of its own. It starts anew at setup(), from its own seed or `rng_seed`."""
    if not isinstance(rng, random.NativeRNG):
        return rng
    if rng not in state.stand_ins:
        seed = hashed(state.rng_seed, len(state.stand_ins)) if rng.seed is None else rng.seed
        state.stand_ins[rng] = NumpyRNG(seed % 2**32)
    return state.stand_ins[rng]


def live(value: Any) -> Any:
    """A copy of a lazy array or a distribution that shares its generators."""
    if isinstance(value, RandomDistribution):
        distribution = copy(value)
        distribution.rng = usable(value.rng)
        return distribution
    if not isinstance(value, larray):
        return value
    array = copy(value)
    array.base_value = live(value.base_value)
    array.operations = [(operation, live(operand)) for operation, operand in value.operations]
    return array


def is_default(rng: Any) -> bool:
    return bool(rng.seed == _PYNN_DEFAULT_SEED)


def is_unseeded(rng: Any) -> bool:
    return usable(rng).seed is None


def seed_from(generators: list[Any]) -> int | None:
    """For the engine's draws in their place. None if the script gave no generator."""
    given = [usable(rng) for rng in generators if not is_default(rng)]
    drawn = [rng.next(3, "uniform_int", {"low": 0, "high": 2**31}).tolist() for rng in given]
    return hashed(*drawn) if drawn else None
