"""Watches the machine beside a benchmark, so that the host's stalls can be told from the program's."""

import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from multiprocessing import Process
from pathlib import Path
from types import TracebackType

GAP_S = 0.002
SYNC_GAP_S = 0.02
NOTICEABLE_S = 0.001


def _watch(log: Path, step: Callable[[], None], usual_s: float, gap_s: float) -> None:
    parent = os.getppid()
    for ending in (signal.SIGINT, signal.SIGTERM):
        signal.signal(ending, signal.SIG_DFL)
    with log.open("a", buffering=1) as file:
        while os.getppid() == parent:
            began = time.monotonic()
            step()
            if (extra := time.monotonic() - began - usual_s) > NOTICEABLE_S:
                print(began, extra, file=file)
            if gap_s:
                time.sleep(gap_s)


def _watch_core(log: Path, core: int) -> None:
    os.sched_setaffinity(0, {core})
    # Where this is refused, waiting for the nodes' own threads counts as a stall too.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    _watch(log, lambda: time.sleep(GAP_S), GAP_S, 0)


def _watch_disk(log: Path) -> None:
    descriptor = os.open(log.with_suffix(".data"), os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)

    def sync() -> None:
        os.write(descriptor, bytes(100))

    _watch(log, sync, 0, SYNC_GAP_S)


class BareHost:
    """A timer on each core, and a small synced write in `folder`."""

    def __init__(self, folder: Path) -> None:
        self._timer, self._disk = folder / "timer.log", folder / "disk.log"
        self._watchers = [Process(target=_watch_core, args=(self._timer, c)) for c in os.sched_getaffinity(0)]
        self._watchers.append(Process(target=_watch_disk, args=(self._disk,)))

    def __enter__(self) -> "BareHost":
        for watcher in self._watchers:
            watcher.start()
        return self

    def __exit__(self, kind: object, error: object, trace: TracebackType | None) -> None:
        for watcher in self._watchers:
            watcher.kill()
            watcher.join()

    def worst_ms(self, since: float, until: float) -> tuple[float, float]:
        """The latest timer and the longest sync between those monotonic times; 0 if under 1 ms."""

        def worst(log: Path) -> float:
            stalls = (map(float, line.split()) for line in log.read_text().splitlines())
            return round(1000 * max((s for at, s in stalls if since <= at < until), default=0), 1)

        return worst(self._timer), worst(self._disk)
