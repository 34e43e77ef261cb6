"""Iterators that leave no gap when Ctrl-C or an error comes between two items."""

import time
from collections.abc import Callable, Iterator
from typing import Any, Generic, Self, TypeVar

from . import _core
from ._core import RunError
from ._waiting import in_slices

T = TypeVar("T")


class Stream(Generic[T]):
    """An iterator that can also be asked without waiting."""

    def __init__(self, source: _core.Stream, make: Callable[..., T], owner: object = None) -> None:
        self._source = source
        self._fetched = source.fetched
        self._make = make
        self._owner = owner  # which would close the source if it were freed
        self.finished = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        item = self.poll(None)
        if item is None:
            raise StopIteration
        return item

    def poll(self, timeout: float | None = 0.0) -> T | None:
        """The next item, or None if the time runs out or the stream is `finished`."""
        began = time.monotonic()
        left = timeout
        while (parts := self._peek(left)) is not None:
            item = self._make(*parts)
            # No call from here on, so neither Ctrl-C nor another thread comes between.
            if self._fetched and self._fetched[0] is parts:
                del self._fetched[0]
                return item
            left = None if timeout is None else began + timeout - time.monotonic()
        return None

    def _peek(self, timeout: float | None) -> tuple[Any, ...] | None:
        try:
            return None if self.finished else in_slices(self._source.peek, timeout)
        except StopIteration:
            self.finished = True
            return None


class WholeOrError(Generic[T]):
    """A generator that an exception has ended would from then on look as if it had given everything."""

    def __init__(self, items: Iterator[T]) -> None:
        self._items = items
        self._broken = False

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        if self._broken:
            raise RunError("an exception has ended this iterator early: ask for a new one")
        try:
            return next(self._items)
        except BaseException as error:
            self._broken = not isinstance(error, StopIteration)
            raise
