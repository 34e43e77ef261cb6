"""Keeps signals' handlers, which may raise, out of changes of state that must be made together."""

import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from types import FrameType

_SIGNALS = signal.valid_signals()


@contextmanager
def uninterrupted() -> Iterator[None]:
    """Ctrl-C, and any other signal that Python handles, takes effect at the block's end."""
    if threading.current_thread() is not threading.main_thread():
        yield  # no handler runs here
        return
    handlers: dict[int, Callable[[int, FrameType | None], object]] = {
        number: handler for number in _SIGNALS if callable(handler := signal.getsignal(number))
    }
    deferring = True

    def defer(number: int, frame: FrameType | None) -> None:
        if deferring:
            deferred.callback(handlers[number], number, frame)
        else:  # the handlers are being put back
            handlers[number](number, frame)

    with ExitStack() as deferred, ExitStack() as replaced:
        try:
            for number, handler in handlers.items():
                replaced.callback(signal.signal, number, handler)
                signal.signal(number, defer)
            yield
        finally:
            deferring = False
