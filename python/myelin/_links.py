"""A connection's links to its run. A local run needs a new one after each resume."""

import atexit
import contextlib
import math
import multiprocessing.util
import os
import sys
import threading
import warnings
from collections.abc import Iterator
from pathlib import Path

from . import _core
from ._core import InputError, RunError
from ._waiting import in_slices, in_thread
from ._weak import WeakBag

_PATIENCE_AFTER_FAILURE_S = 2.0
_PATIENCE_IN_OUTAGE_S = 15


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
                    link = _core.Connection(self.folder)
                    link.go_on_from(self._all[-1])
                    self._all.append(link)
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

    def answered(self) -> _core.Connection:
        """The same, but it raises RunError rather than go by an old status."""
        # In steps of a second, so that a pause of this process does not use the time up.
        for _ in range(_PATIENCE_IN_OUTAGE_S):
            if self._once_heard(self.newest()).catch_up():
                return self._once_heard(self.newest())
        raise RunError(f"cannot tell how far {self.folder.path()} has got: none of its nodes answers")

    def await_steps(self, but: _core.Connection | None = None) -> None:
        """Until they are saved. Raises RunError if one has lost a sample."""
        for link in self._all:
            if link is not but:
                in_slices(link.wait_until_steps_saved)

    def in_mid_step(self) -> _core.Connection | None:
        return next((link for link in self._all if link.mid_step()), None)

    def finish_step(self) -> None:
        """The one that Ctrl-C or an error came in, if any. Raises RunError if it failed."""
        for link in self._all:
            if link.mid_step():
                with contextlib.suppress(InputError):
                    in_slices(link.finish_step)

    def flush(self, timeout: float = math.inf) -> None:
        with contextlib.ExitStack() as stack:
            for link in self._all[:-1]:
                stack.callback(link.flush, timeout)
            self._all[-1].flush(timeout)

    def flush_beside(self, error: BaseException) -> None:
        """Where an exception is on its way. A failure must not be kept waiting for long, or be hidden."""
        ends_well = isinstance(error, GeneratorExit) or (isinstance(error, SystemExit) and not error.code)
        if self.is_open():
            with _warning_only():
                self.flush(math.inf if ends_well else _PATIENCE_AFTER_FAILURE_S)
                for link in self._all:
                    link.give_last_warnings()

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

    def close_unasked(self) -> None:
        """Where no caller is left to raise to."""
        with _warning_only():
            self.close(flush=True)

    def _once_heard(self, link: _core.Connection) -> _core.Connection:
        if self._heard is not link:
            in_thread(link.await_first_word)
            self._heard = link
        return link


_every: WeakBag[Links] = WeakBag()


def open_links() -> list[Links]:
    return [each for each in _every.alive() if each.is_open()]


def links_to(run: Path) -> list[Links]:
    return [each for each in open_links() if each.folder.path() == run.resolve()]


@contextlib.contextmanager
def _warning_only() -> Iterator[None]:
    try:
        yield
    except RunError as error:
        warnings.warn(str(error), RuntimeWarning, stacklevel=1)


def _fatal_error() -> BaseException | None:
    """The one that has ended the script. A GUI or a prompt also leaves those that it survives in `sys`."""
    trace = getattr(sys, "last_traceback", None)
    if trace is None or trace.tb_frame.f_back or hasattr(sys, "ps1"):
        return None
    is_script = trace.tb_frame.f_code.co_name in ("<module>", "_run_module_as_main")
    return sys.last_value if is_script else None


@atexit.register
def close_all() -> None:
    """Their threads must not outlive the libraries that they use."""
    error = _fatal_error()
    with contextlib.ExitStack() as stack:
        for links in open_links():
            stack.callback(links.close, flush=False)
        for links in open_links():
            if error is None:
                links.close_unasked()
            else:
                links.flush_beside(error)


def _close_after_threads() -> None:
    others = set(threading.enumerate()) - {threading.main_thread(), threading.current_thread()}
    busy = [thread for thread in others if not thread.daemon]
    if not busy:
        close_all()
    elif threading.current_thread() is threading.main_thread():
        # Some, such as a pool's, end only once the main thread has.
        threading.Thread(target=_close_after_threads).start()
    else:
        busy[0].join()
        _close_after_threads()


def _close_as_worker_ends(_: object = None) -> None:
    """A process of `multiprocessing` runs no `atexit` handlers."""
    multiprocessing.util.Finalize(None, _close_after_threads, exitpriority=0)


multiprocessing.util.register_after_fork(_every, _close_as_worker_ends)
if multiprocessing.parent_process() is not None:
    _close_as_worker_ends()
