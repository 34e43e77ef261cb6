"""Turns a script's quantities, such as those that it has recorded, into numbers in PyNN's units."""

from collections.abc import Callable
from copy import copy
from dataclasses import dataclass
from functools import partial, wraps
from typing import Any, Self, TypeVar, cast

from lazyarray import larray
from pyNN.core import IndexBasedExpression
from pyNN.parameters import ArrayParameter
from pyNN.random import RandomDistribution

from .._units import for_each_part, has_unit, in_units

_USUAL = ("ms", "mV", "nA", "nF", "uS", "kHz", "mV/ms")
_BY_NAME = {"rate": ("Hz",), "frequency": ("Hz",), "a": ("nS", "kHz"), "phase": ("deg",)}
_Function = TypeVar("_Function", bound=Callable[..., Any])


def plain(value: Any, name: str = "") -> Any:
    """`name` is the parameter's."""
    return for_each_part(value, partial(_plain_part, name))


def takes_units(function: _Function) -> _Function:
    @wraps(function)
    def call(*arguments: Any, **keywords: Any) -> Any:
        return function(
            *map(plain, arguments), **{name: plain(each, name) for name, each in keywords.items()}
        )

    return cast(_Function, call)


@dataclass(frozen=True)
class _WithPlainResults:
    function: Callable[..., Any]
    name: str

    def __call__(self, *indices: Any) -> Any:
        return plain(self.function(*indices), self.name)

    def __deepcopy__(self, _: object) -> Self:
        """PyNN copies parameters, and the function may draw from a generator of its own."""
        return self


def _plain_part(name: str, part: Any) -> Any:
    if isinstance(part, ArrayParameter):
        return type(part)(plain(part.value, name))
    if isinstance(part, RandomDistribution):
        own = copy(part)
        own.parameters = {key: plain(each, name) for key, each in part.parameters.items()}
        return own
    if isinstance(part, larray):
        own = copy(part)
        if any(_has_unit(operand) for _, operand in part.operations):
            # Only the result's unit says what to convert to.
            own.operations = [*part.operations, (partial(plain, name=name), None)]
        else:
            own.base_value = plain(part.base_value, name)
            own.operations = [
                (operation, plain(operand, name) if isinstance(operand, larray) else operand)
                for operation, operand in part.operations
            ]
        return own
    # PyNN knows the others by their type or methods.
    if callable(part) and not (
        isinstance(part, type | IndexBasedExpression) or hasattr(part, "lazily_evaluate")
    ):
        return _WithPlainResults(part, name)
    return in_units(part, _BY_NAME.get(name, _USUAL))


def _has_unit(operand: Any) -> bool:
    if not isinstance(operand, larray):
        return has_unit(operand)
    return _has_unit(operand.base_value) or any(_has_unit(each) for _, each in operand.operations)
