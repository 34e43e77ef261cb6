"""A set that keeps nothing alive."""

import weakref
from typing import Generic, TypeVar

T = TypeVar("T")


class WeakBag(Generic[T]):
    """Unlike a WeakSet, any thread may change it, and it has no callbacks in which Ctrl-C would be lost."""

    def __init__(self) -> None:
        self._references: set[weakref.ref[T]] = set()

    def add(self, item: T) -> None:
        self._references -= {each for each in self._references.copy() if each() is None}
        self._references.add(weakref.ref(item))

    def alive(self) -> list[T]:
        return [item for each in self._references.copy() if (item := each()) is not None]
