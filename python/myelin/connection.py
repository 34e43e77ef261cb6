"""A program's way into a run, whether it is live or over."""

import contextlib
import json
import os
import threading
import time
import warnings
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain
from pathlib import Path
from typing import Any, Self, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _arrays, _core
from ._core import InputError, RunError
from ._intervening import Intervening
from ._lesions import Silence, lesions_of
from ._links import Links, links_to
from ._waiting import in_slices, in_thread
from ._weak import WeakBag
from ._weights import SynapseKeys
from .actuators import Actuator
from .records import Input, Intervention, Lesion, SpikeBatch, Status, ValueBatch, run_info
from .rules import Synapses
from .streams import Stream, WholeOrError

T = TypeVar("T")
Batch = TypeVar("Batch", SpikeBatch, ValueBatch)
Reader = TypeVar("Reader", _core.Stream, _core.InputReader, _core.SavedSynapses)
Modules = str | Iterable[str] | None


class Receipt:
    """The input log's answer to one sample."""

    __slots__ = ("_connection", "_owner", "_receipt")

    def __init__(self, receipt: _core.Receipt, connection: "Connection") -> None:
        self._connection = connection  # freeing it would wait for the answer
        self._receipt = receipt
        self._owner = os.getpid()

    def done(self) -> bool:
        return self._receipt.done()

    def result(self, timeout: float | None = None) -> Status:
        """Raises TimeoutError, InputError for a refused sample, or RunError if no answer can come."""
        if self._owner != os.getpid() and not self.done():
            raise RunError("a forked process hears no answer to what its parent sent")
        status = in_slices(self._receipt.result, timeout)
        if status is None:
            raise TimeoutError(f"the input log has not answered within {timeout} s")
        return status


class _ReadMark:
    """How far a connection's readers have got."""

    def __init__(self) -> None:
        self.stop = 0
        self._raising = threading.Lock()

    def noting(self, make: Callable[..., Batch]) -> Callable[..., Batch]:
        def noted(*parts: object) -> Batch:
            batch = make(*parts)
            with self._raising:
                self.stop = max(self.stop, batch.stop)
            return batch

        return noted


def _when_written(file: Path) -> int | None:
    with contextlib.suppress(OSError, ValueError):
        return file.stat().st_mtime_ns
    return None


class Connection(Intervening[Receipt]):
    """Any thread may use it. Every call that waits releases the GIL and hears Ctrl-C."""

    def __init__(self, run: str | os.PathLike[str], *, without: str | Iterable[str] = ()) -> None:
        self._without = [without] if isinstance(without, str) else list(without)
        self._setup_written = _when_written(Path(run, "setup"))
        self._folder = in_thread(lambda: _core.RunFolder(run).without(self._without))
        self.path: Path = self._folder.path()
        self.info = run_info(self._folder.describe())
        self._links = Links(self._folder)
        self._sensors = {sensor.name: sensor for sensor in self.info.sensors}
        self._stepping = threading.Lock()
        self._recomputing = threading.Lock()
        self._states: dict[int, _core.SavedSynapses] = {}  # by module
        self._keys: dict[int, SynapseKeys] = {}  # by projection
        self._readers: WeakBag[Any] = WeakBag()
        self._read = _ReadMark()
        self._when_freed = weakref.finalize(self, self._links.close_unasked)
        self._when_freed.atexit = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        try:
            if error is not None:
                self._links.flush_beside(error)
        finally:
            self.close(flush=error is None)

    def close(self, flush: bool = True) -> None:
        """With `flush`, first waits for the answers to the samples already sent, so that none is dropped."""
        if not self._links.is_open():
            return
        self._when_freed.detach()
        try:
            self._links.close(flush)
        finally:
            for reader in self._readers.alive():
                reader.close()

    @property
    def stepped(self) -> int | None:
        """Where this connection's steps have got to, if it has taken any."""
        return self._links.newest().stepped()

    def tick(self) -> int:
        """The tick that the run's clock is in now. In lock-step, the first of the next step."""
        return self._link_with_tick().tick()

    def _link_with_tick(self) -> _core.Connection:
        by_itself = self.info.paced or self.stepped is not None
        return self._links.known() if by_itself else self._links.current()

    def saved(self) -> int:
        """Every tick before this one is saved. Raises RunError in an outage of all nodes."""
        self._await_steps()
        link = self._links.answered()
        saved = _progress(link)["saved"]
        # Without a leader the last status may be older than what a reader has had.
        return saved if link.ended() else max(saved, self._read.stop)

    def end(self) -> int:
        """The run is to have every tick before this one."""
        return _progress(self._links.current())["end"]

    def ended(self) -> bool:
        # A loop that keeps time has none to wait for the network.
        keeps_time = self.info.paced and self._folder.has_command()
        return (self._links.known() if keeps_time else self._links.current()).ended()

    def wait_until_running(self, timeout: float | None = None) -> bool:
        """Waits for the run's clock to start. False if the run ended, or the time ran out, first."""
        return bool(in_slices(self._links.past_resume().wait_until_running, timeout))

    def time_until(self, tick: int) -> float | None:
        """Seconds until `tick` begins, negative after that. None unless the run is paced and running."""
        return self._links.known().time_until(_arrays.tick(tick))

    def ticks(self) -> Iterator[int]:
        """Each tick of a paced run as it begins, from now to the end. A slow caller catches up."""
        return WholeOrError(self._ticks())

    def _ticks(self) -> Iterator[int]:
        running = self.wait_until_running()
        if not self.info.paced:
            advice = 'an unpaced run has no clock to follow: close its loop with pace="lockstep" and step()'
            if running:
                raise InputError(advice)
            warnings.warn(advice, RuntimeWarning, stacklevel=3)  # it may have ended before its loop began
        if not running:
            return
        link = self._links.known()
        tick = link.tick()
        while tick < _progress(link)["end"] and not link.ended():
            wait = self.time_until(tick)
            if wait is None or wait > 0:
                time.sleep(min(wait or 0.001, 0.001))
            else:
                yield tick
                tick += 1
        # The run may have ended before a slow caller had caught up.
        yield from range(tick, self.saved())

    def send(self, sensor: str, tick: int, values: ArrayLike) -> Receipt:
        """Sends a sample for `tick`. Never blocks.

        Raises InputError for a malformed sample or a run that takes none. Warns of lasting refusals.
        """
        sample = _arrays.sample(self._sensors.get(sensor), values)
        return Receipt(self._links.for_input().send(sensor, _arrays.tick(tick), sample), self)

    def offer(self, sensor: str, values: ArrayLike) -> None:
        """A sample for the present moment of a paced run. Of those offered during a tick, the newest is sent.

        It never blocks, and raises and warns as send() does.
        """
        self._links.for_input().offer(sensor, _arrays.sample(self._sensors.get(sensor), values))

    def unaccepted_for(self, sensor: str) -> float:
        """Seconds that this sensor's offers have gone without one being accepted: 0 once the newest is."""
        return self._links.newest().unaccepted_for(sensor)

    def _for_interventions(self) -> _core.Connection:
        return self._links.for_input()

    def _answer(self, receipt: _core.Receipt) -> Receipt:
        return Receipt(receipt, self)

    def _first_synapses(self, projection: int) -> Synapses:
        return self.synapses(projection, self.info.first_tick)

    def step(
        self,
        n: int,
        samples: Mapping[str, ArrayLike | list[ArrayLike | None]] | None = None,
        *,
        elsewhere: str | Iterable[str] = (),
        confirm: bool = True,
    ) -> dict[str, NDArray[np.float32]]:
        """In lock-step: supplies the next `n` ticks, and gives each actuator's values in the last of them.

        A sensor in `samples` has one sample for all the ticks, or a list with a sample or None for each.
        Any other gets only what send() has given it, unless another connection supplies it: see `elsewhere`.
        A step that raises InputError has supplied nothing. After RunError, the same call again finishes it.
        Without `confirm` it may return before its samples are logged, and a later call raises if one is lost.
        """
        same, series = _arrays.same_and_series(self._sensors, samples)
        others = [elsewhere] if isinstance(elsewhere, str) else list(elsewhere)
        with self._stepping:
            return self._step(_core.StepCall(_arrays.tick(n), same, series, others), bool(confirm))

    def _step(self, call: _core.StepCall, confirm: bool) -> dict[str, NDArray[np.float32]]:
        link = self._links.for_input()
        self._links.await_steps(but=link)
        if link.repeats_step(call):
            link = self._links.in_mid_step() or link
            in_thread(lambda: link.look_up_step(call))
        else:
            self._links.finish_step()
        link.begin_step(call, confirm)
        return in_slices(link.finish_step) or {}

    def actuator(self, name: str, start: int | None = None) -> Actuator:
        """Pairs of tick and values as they are computed, from now or from `start`: each once, in order."""
        if start is not None:
            start, _ = _window(start, None)
        from_next_step = start is None and self.info.lockstep
        link = self._link_with_tick() if from_next_step else self._links.past_resume()
        source = link.actuator(name, start)
        self._readers.add(source)
        return Actuator(source, name, self._links, owner=self)

    def spikes(
        self, modules: Modules = None, start: int = 0, stop: int | None = None, follow: bool = True
    ) -> Stream[SpikeBatch]:
        """Saved ticks, without gaps, until the run ends. Without `follow`, only what is saved now."""
        selection = _selection(modules, start, stop, follow)
        return Stream(
            self._keep(lambda: _core.spikes(self._present_folder(), selection)), self._read.noting(SpikeBatch)
        )

    def probes(
        self, modules: Modules = None, start: int = 0, stop: int | None = None, follow: bool = True
    ) -> Stream[ValueBatch]:
        """The same for the probes of those modules."""
        return self._values(_selection(modules, start, stop, follow), probes=True)

    def actuators(
        self, modules: Modules = None, start: int = 0, stop: int | None = None, follow: bool = True
    ) -> Stream[ValueBatch]:
        """The same for the saved values of their actuators."""
        return self._values(_selection(modules, start, stop, follow), probes=False)

    def synapses(self, projection: int, at: int | None = None) -> Synapses:
        """A projection's synapses, with the weights before tick `at`, or after the last saved one.

        The connection keeps the module's state, so that a later tick costs only the ticks between.
        """
        projection = self._projection(projection)
        module = self.info.projections[projection].target_module
        tick = None if at is None else _arrays.tick(at)
        self._await_steps()
        if tick is None and self.info.lockstep:
            tick = self.saved()  # which is quicker to ask here
        with self._recomputing:
            state = self._while_open(self._states).pop(module, None) or self._keep(
                lambda: _core.SavedSynapses(self._present_folder(), module, len(os.sched_getaffinity(0)))
            )
            try:
                columns = in_thread(lambda: state.read(projection, tick))
            except BaseException:
                state.close()  # which also stops its work, after Ctrl-C
                raise
            self._states[module] = state
        return Synapses(*columns)

    def inputs(self, start: int = 0, stop: int | None = None) -> Iterator[Input]:
        """The samples that the input log holds now for those ticks, by tick, then sensor.

        Without `stop` they end with the run. A stopped run may have later ones, which act after a resume.
        """
        return WholeOrError(self._inputs(_selection(None, start, stop, False), stop))

    def _inputs(self, ticks: _core.Selection, stop: int | None) -> Iterator[Input]:
        for index, tick, status, values in self._logged(ticks, stop):
            if index < len(self.info.sensors):
                sensor = self.info.sensors[index]
                yield Input(
                    sensor.name, tick, status, values.astype(np.uint32) if sensor.kind == "spikes" else values
                )

    def interventions(self, start: int = 0, stop: int | None = None) -> Iterator[Intervention]:
        """The same for set(), set_projection(), silence() and reset(), in order for each module."""
        return WholeOrError(self._interventions(_selection(None, start, stop, False), stop))

    def _interventions(self, ticks: _core.Selection, stop: int | None) -> Iterator[Intervention]:
        for index, tick, status, packed in self._logged(ticks, stop):
            if index >= len(self.info.sensors):
                module, text = self._folder.describe_intervention(index, packed)
                yield Intervention(
                    "" if module is None else self.info.modules[module].name, tick, status, text
                )

    def lesions(self) -> list[Lesion]:
        """What the accepted calls of silence() add up to, by the tick in which each lesion begins to act."""
        silences: dict[int, list[Silence]] = {}
        everything = _selection(None, 0, None, False)
        for index, tick, status, packed in (
            self._logged(everything) if self._folder.takes_interventions() else ()
        ):
            if index < len(self.info.sensors) or status != "accepted":
                continue
            if described := self._folder.describe_silence(index, packed):
                module, ranges, delay, duration = described
                silences.setdefault(module, []).append(Silence(ranges, tick + delay, duration))
        found = (lesions_of(self.info.modules[module], each) for module, each in sorted(silences.items()))
        return sorted(chain.from_iterable(found), key=lambda lesion: lesion.start)

    def status(self) -> dict[str, Any]:
        """What `myelin status --json` prints."""
        self._await_steps()
        return dict(json.loads(in_thread(lambda: _core.status(self._present_folder()))))

    def report(self) -> dict[str, Any]:
        """What `myelin report --json` prints."""
        self._await_steps()
        return dict(json.loads(in_thread(lambda: _core.report(self._present_folder()))))

    def digest(self) -> str:
        """What `myelin digest` prints."""
        self._await_steps()
        everything = _selection(None, 0, None, False)
        return f"{in_thread(lambda: _core.digest(self._present_folder(), everything)):016x}"

    def owns(self, file: str | os.PathLike[str]) -> bool:
        """Whether writing that file would harm the run."""
        return self._folder.owns(Path(file))

    def _present_folder(self) -> _core.RunFolder:
        """A founding rewrites the setup, and only that tells a reader which ticks were given up."""
        written = _when_written(self.path / "setup")
        if written != self._setup_written:
            with contextlib.suppress(InputError, RunError):  # the folder may be gone, or another run's
                folder = _core.RunFolder(self.path).without(self._without)
                if folder.describe()["id"] == self.info.id:
                    self._folder = folder
                self._setup_written = written
        return self._folder

    def _logged(
        self, ticks: _core.Selection, stop: int | None = None
    ) -> Iterator[tuple[int, int, Status, NDArray[np.float32]]]:
        reader = self._keep(lambda: _core.InputReader(self._present_folder(), ticks))
        end = self.end() if stop is None else _arrays.tick(stop)
        while rows := in_thread(reader.next):
            for index, tick, late, values in rows:
                if tick >= end:
                    return
                yield index, tick, "late" if late else "accepted", values

    def _await_steps(self) -> None:
        """step() returns a moment before its ticks are saved, and nothing that is read here may miss them."""
        self._links.await_steps()

    def _while_open(self, held: T) -> T:
        if self._links.closed:
            raise RunError("the connection to the run is closed")
        return held

    def _keep(self, make: Callable[[], Reader]) -> Reader:
        self._await_steps()
        reader = in_thread(self._while_open(make))
        self._readers.add(reader)
        return reader

    def _values(self, selection: _core.Selection, probes: bool) -> Stream[ValueBatch]:
        return Stream(
            self._keep(lambda: _core.values(self._present_folder(), selection, probes)),
            self._read.noting(ValueBatch),
        )


def connect(run: str | os.PathLike[str], *, without: str | Iterable[str] = ()) -> Connection:
    """Opens a run's folder. The run may be starting, live or over. The nodes `without` are gone for good."""
    return Connection(run, without=without)


def finish_supplied(run: Path) -> bool:
    """Lets a lock-step run save what it has been given. False if it then waits for more."""
    own = links_to(run)
    with Connection(run) as watch:
        if not (watch.info.lockstep and watch.wait_until_running()):
            return True
        steps = [tick for links in own if (tick := _flush(links)) is not None]
        end, supplied = watch.end(), in_thread(watch._links.current().supplied)
        # A model without inputs waits for no step.
        if not watch.info.sensors and steps:
            supplied = min(supplied, max(steps))
        while supplied < end and watch.saved() < supplied and not watch.ended():
            time.sleep(0.001)
        return supplied >= end or watch.ended()


def has_heard(run: Connection) -> bool:
    """Whether any node has answered yet. Raises RunError for nodes of another release."""
    return run._links.newest().heard()


def goes_on(run: Path) -> bool:
    """Whether it is neither over nor halted."""
    with Connection(run) as watch:
        return watch._links.current().goes_on()


def _flush(links: Links) -> int | None:
    """Gives where its steps have got to."""
    try:
        links.flush()
        return links.newest().stepped()
    except RunError:
        if links.is_open():
            raise
        return None  # another thread has closed it


def _progress(link: _core.Connection) -> dict[str, int]:
    return link.progress() if link.certain() else in_thread(link.progress)


def _window(start: int, stop: int | None) -> tuple[int, int | None]:
    start, stop = _arrays.tick(start), None if stop is None else _arrays.tick(stop)
    if start < 0:
        raise InputError(f"start is a tick from 0 up, not {start}")
    if stop is not None and stop < start:
        raise InputError(f"stop {stop} is before start {start}")
    return start, stop


def module_names(modules: Modules) -> list[str]:
    """Empty for all modules."""
    if modules is None:
        return []
    names = [modules] if isinstance(modules, str) else list(modules)
    if not names:
        raise InputError("modules is empty: name at least one, or pass None for all")
    return names


def _selection(modules: Modules, start: int, stop: int | None, follow: bool) -> _core.Selection:
    return _core.Selection(module_names(modules), *_window(start, stop), follow)
