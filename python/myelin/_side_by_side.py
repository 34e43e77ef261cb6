"""Works through items on several threads or forked processes, and gives the results in order."""

import itertools
import multiprocessing
import os
import signal
import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any, Protocol, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_ITEMS_FOR_A_FORK = 4096
_inherited: list[Callable[[int], Any]] = []  # in a forked process


class Stop(Protocol):
    """Set once no more results are wanted."""

    def set(self) -> None: ...
    def is_set(self) -> bool: ...


def on_threads(work: Callable[[Item, Stop], Result], items: Iterable[Item], count: int) -> Iterator[Result]:
    stop = threading.Event()
    return _in_order(ThreadPoolExecutor(count), lambda item: work(item, stop), iter(items), 2 * count, stop)


def in_processes(work: Callable[[Item, Stop], Result], items: Iterable[Item], count: int) -> Iterator[Result]:
    """The processes inherit the items, so those need not be picklable."""
    left = iter(items)
    while batch := list(itertools.islice(left, _ITEMS_FOR_A_FORK)):
        yield from _in_one_fork(work, batch, min(count, len(batch)))


def _in_one_fork(work: Callable[[Item, Stop], Result], items: list[Item], count: int) -> Iterator[Result]:
    context = multiprocessing.get_context("fork")
    stop = context.Event()
    pool = ProcessPoolExecutor(count, context, _begin, (lambda index: work(items[index], stop),))
    return _in_order(pool, _work, iter(range(len(items))), 4 * count, stop)


def _begin(work: Callable[[int], Any]) -> None:
    def end_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    _inherited[:] = [work]
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent answers it
    threading.Thread(target=end_with_parent, daemon=True).start()


def _work(index: int) -> Any:
    return _inherited[0](index)


def _in_order(
    pool: Executor, work: Callable[[Item], Result], items: Iterator[Item], ahead: int, stop: Stop
) -> Iterator[Result]:
    pending: deque[Future[Result]] = deque()
    try:
        while True:
            pending.extend(pool.submit(work, each) for each in itertools.islice(items, ahead - len(pending)))
            if not pending:
                return
            yield pending.popleft().result()
    finally:
        stop.set()
        pool.shutdown(wait=False, cancel_futures=True)
