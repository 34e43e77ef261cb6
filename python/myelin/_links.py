"""A connection's links to its run. A local run needs a new one after each resume."""

import atexit
import contextlib
import os
import sys
import threading
import warnings

from . import _core
from ._core import RunError
from ._waiting import in_slices, in_thread
from ._weak import WeakBag


class Links:
    def __init__(self, folder: _core.RunFolder) -> None:
        self.folder = folder
        self.closed = False
        # Streams may still read the earlier ones, and they may have losses to tell of.
        self._all = [_core.Connection(folder)]
        self._heard: _core.Connection | None = None
        self._owner = os.getpid()
        self._following = threading.Lock()
        _every.add(self)

    def is_open(self) -> bool:
        return self._owner == os.getpid() and not self.closed

    def newest(self) -> _core.Connection:
        if self._all[-1].outdated():
            with self._following:
                if self._all[-1].outdated():
                    self._all.append(_core.Connection(self.folder))
        return self._all[-1]

    def for_input(self) -> _core.Connection:
        if self.closed:
            raise RunError("the connection to the run is closed")
        link = self.newest()
        for earlier in self._all[:-1]:
            earlier.give_warnings()
        return link

    def past_resume(self) -> _core.Connection:
        """One that takes the run for ended only if it still is."""
        link = self.newest()
        if link.seen_ended():
            link.catch_up()
        return self.newest()

    def known(self) -> _core.Connection:
        """The same, once the run's first word has come. After that, asking it never waits."""
        return self._once_heard(self.past_resume())

    def current(self) -> _core.Connection:
        """One that knows all that happened before this call."""
        self._once_heard(self.newest()).catch_up()
        return self._once_heard(self.newest())

    def await_steps(self, but: _core.Connection | None = None) -> None:
        """Until they are saved. Raises RunError if one has lost a sample."""
        for link in self._all:
            if link is not but:
                in_slices(link.wait_until_steps_saved)

    def flush(self) -> None:
        with contextlib.ExitStack() as stack:
            for link in self._all[:-1]:
                stack.callback(link.flush)
            self._all[-1].flush()

    def close(self, flush: bool) -> None:
        if not self.is_open():
            return
        self.closed = True
        with contextlib.ExitStack() as stack:
            for link in self._all:
                stack.callback(link.close)
            if flush:
                self.flush()
                for link in self._all:
                    link.give_last_warnings()

    def close_unasked(self, flush: bool = True) -> None:
        """Where no caller is left to raise to."""
        try:
            self.close(flush)
        except RunError as error:
            warnings.warn(str(error), RuntimeWarning, stacklevel=1)

    def _once_heard(self, link: _core.Connection) -> _core.Connection:
        if self._heard is not link:
            in_thread(link.await_first_word)
            self._heard = link
        return link


_every: WeakBag[Links] = WeakBag()


def open_links() -> list[Links]:
    return [each for each in _every.alive() if each.is_open()]


@atexit.register
def close_all() -> None:
    """Their threads must not outlive the libraries that they use."""
    # As when an exception leaves a `with` block. At a prompt, that may be long ago.
    failed = hasattr(sys, "last_value") and not hasattr(sys, "ps1")
    with contextlib.ExitStack() as stack:
        for links in open_links():
            stack.callback(links.close, flush=False)
        for links in open_links():
            links.close_unasked(flush=not failed)
