"""An actuator's values: as a stream, by tick, and for the present."""

import numpy as np
from numpy.typing import NDArray

from . import _arrays, _core
from ._links import Links
from ._waiting import in_slices
from .streams import Stream

Command = tuple[int, NDArray[np.float32]]


class Actuator(Stream[Command]):
    """Iterating gives each tick as it is computed, which is up to the run's lead before it is due.

    at() and now() take nothing from that stream.
    """

    def __init__(self, source: _core.Stream, name: str, links: Links, owner: object) -> None:
        super().__init__(source, lambda tick, values: (tick, values), owner)
        self._name = name
        self._links = links
        self._opened: tuple[_core.Connection, _core.ActuatorLookup] | None = None

    def at(self, tick: int, timeout: float | None = None) -> Command:
        """That tick and its values, once they are computed. Raises InputError if the run has no such tick."""
        lookup, tick = self._lookup(), _arrays.tick(tick)
        return self._in_time(in_slices(lambda seconds: lookup.at(tick, seconds), timeout), timeout)

    def now(self, timeout: float | None = None) -> Command:
        """The newest tick that is due by the clock and has been computed, and its values.

        It waits for a first value, but not for a run that is late: compare the tick with the connection's.
        """
        return self._in_time(in_slices(self._lookup().now, timeout), timeout)

    def _lookup(self) -> _core.ActuatorLookup:
        link = self._links.past_resume()
        if self._opened is None or self._opened[0] is not link:
            self._opened = link, link.actuator_lookup(self._name)
        return self._opened[1]

    def _in_time(self, command: Command | None, timeout: float | None) -> Command:
        if command is None:
            raise TimeoutError(f"the value of actuator {self._name} has not come within {timeout} s")
        return command
