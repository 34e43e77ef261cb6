"""Holds a run in lock-step to the wall clock, from one run() call to the next."""

import time
import warnings
from collections.abc import Iterator
from contextlib import contextmanager

_MOST_MADE_UP_S = 1.0


class Pacer:
    def __init__(self) -> None:
        self._due: float | None = None  # when the ticks so far should have ended

    @contextmanager
    def holding_back(self, ticks: int) -> Iterator[None]:
        """Around computing so many. What the script has taken since the last ones counts as their time."""
        now = time.monotonic()
        if self._due is not None and now - self._due > _MOST_MADE_UP_S:
            warnings.warn(
                "the paced run fell over 1 s behind the clock, which it does not make up", stacklevel=1
            )
            self._due = None
        self._due = (now if self._due is None else self._due) + ticks / 1000
        yield
        time.sleep(max(0, self._due - time.monotonic()))
