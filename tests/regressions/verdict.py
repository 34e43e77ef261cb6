"""Tells the failure that a known issue's mark expects from a set-up that broke."""

import contextlib


class BrokenPromise(AssertionError):
    pass


@contextlib.contextmanager
def promise(*errors):
    """Holds what a test is about. A failed assertion in it, or one of `errors`, is the bug itself."""
    __tracebackhide__ = True
    try:
        yield
    except (AssertionError, *errors) as error:
        raise BrokenPromise(str(error)) from error
