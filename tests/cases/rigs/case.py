"""How a case is called, and how it gives its verdict."""

import os
import sys
import time
import traceback

from rigs.statuses import FAULT, HELD, MISSED, NOT_SET_UP

PROGRAM = os.environ["MYELIN"]
CONTROL = os.environ.get("CONTROL") == "1"  # leaves the trigger out
FOLDER = os.getcwd()
BEGAN = time.time()


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, flush=True)


def leave(status, *words):
    say(*words)
    os._exit(status)  # threads may hang in the calls that a case judges


def need(condition, what):
    if not condition:
        leave(NOT_SET_UP, "COULD NOT SET UP:", what)
    return condition


def hit(condition, what):
    """For a trigger that takes luck. A miss is a skip, so nothing that the system owes goes here."""
    if not condition:
        leave(MISSED, "MISSED THE TRIGGER:", what)
    return condition


def verdict(*faults, held="the promise held"):
    if found := [fault for fault in faults if fault]:
        leave(FAULT, "FAULT:", "; ".join(found).replace("\n", " | "))
    leave(HELD, held)


def conclude(check):
    """`check` gives whether the fault showed, and the evidence."""
    faulty, evidence = check()
    leave(FAULT if faulty else HELD, "FAULT:" if faulty else "held:", evidence)


def confirm(check):
    """`check` gives whether the promise held, and the evidence."""
    held, evidence = check()
    conclude(lambda: (not held, evidence))


def _unexpected(*error):
    traceback.print_exception(*error)
    need(False, repr(error[1]))


sys.excepthook = _unexpected
