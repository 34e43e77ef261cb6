"""Many short runs of a model, side by side in this process. docs/guide/trials.md has examples."""

import copy
import operator
import os
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import CancelledError, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _arrays, _core
from ._core import InputError, RunError
from ._intervening import Intervening
from ._side_by_side import Stop, in_processes, on_threads
from ._waiting import in_slices, in_thread
from ._weights import SynapseKeys
from .model import Model, model_file
from .records import RunInfo, SpikeBatch, run_info
from .rules import Synapses

Values = dict[str, NDArray[np.float32]]
ModelOrFile = Model | str | os.PathLike[str]


@dataclass(frozen=True, slots=True, eq=False)
class TrialResult:
    variant: int  # its place among `variants`
    seed: int
    info: RunInfo
    spikes: SpikeBatch
    probes: dict[int, NDArray[np.float32]]  # by index, with a row for each sample
    actuators: Values  # by name, with a row for each tick
    value: Any  # what the variant returned, if it is a function


class _Loaded:
    """A model, and what all its trials share."""

    def __init__(self, model: ModelOrFile) -> None:
        with model_file(model) as file:
            self.core = _core.LoadedModel(file)
        of_no_run = {
            "id": 0,
            "first_tick": 0,
            "paced": False,
            "lockstep": True,
            "started": "",
            "fork": "null",
        }
        self.info = run_info(self.core.describe() | of_no_run)
        self.sensors = {sensor.name: sensor for sensor in self.info.sensors}
        self.keys: dict[int, SynapseKeys] = {}


class Trial(Intervening[None]):
    """One trial, as a variant gets it at tick 0. Its methods are those of a connection in lock-step."""

    def __init__(self, loaded: _Loaded, core: _core.Trial, ticks: int, seed: int, stop: Stop) -> None:
        self.info, self.seed = loaded.info, seed
        self._loaded, self._keys, self._ticks, self._stop = loaded, loaded.keys, ticks, stop
        self._core: _core.Trial | None = core

    def tick(self) -> int:
        """The first of the next step."""
        return self._open().tick()

    def step(self, n: int, samples: Mapping[str, ArrayLike | list[ArrayLike | None]] | None = None) -> Values:
        """Supplies the next `n` ticks, and gives each actuator's values in the last of them."""
        return self._run_until(self._supply(n, samples))

    def synapses(self, projection: int) -> Synapses:
        """Of a projection that learns, with the weights that it has now."""
        return Synapses(*self._open().synapses(self._projection(projection)))

    def _supply(self, n: int, samples: Mapping[str, Any] | None) -> int:
        n, now = _arrays.tick(n), self.tick()
        if not 1 <= n <= self._ticks - now:
            raise InputError(
                f"a step of {n} ticks does not fit a trial that is at tick {now} of {self._ticks}"
            )
        self._open().supply(n, *_arrays.same_and_series(self._loaded.sensors, samples))
        return now + n

    def _run_until(self, end: int) -> Values:
        def attempt(timeout: float) -> Values | None:
            if self._stop.is_set():
                raise CancelledError
            return self._open().run_until(end, timeout)

        return in_slices(attempt) or {}

    def _open(self) -> _core.Trial:
        if self._core is None:
            raise RunError("the trial is over")
        return self._core

    def _finish(self, variant: int, value: Any) -> TrialResult:
        if self.tick() == 0:
            self._run_until(self._ticks)
        spikes, probes, actuators = self._open().take_record()
        self._core = None  # which goes on to another trial
        return TrialResult(variant, self.seed, self.info, SpikeBatch(*spikes), probes, actuators, value)

    def _for_interventions(self) -> _core.Trial:
        return self._open()

    def _answer(self, _receipt: None) -> None:
        return None

    def _first_synapses(self, projection: int) -> Synapses:
        return Synapses(*self._loaded.core.synapses(projection))


Variant = ModelOrFile | Callable[[Trial], Any] | None


@dataclass(frozen=True)
class _Plan:
    variant: int
    seed: int | None  # by default the model's
    model: _Loaded | ModelOrFile
    function: Callable[[Trial], Any] | None

    def load(self) -> _Loaded:
        return self.model if isinstance(self.model, _Loaded) else _Loaded(self.model)


class Trials:
    """Iterate over it for each trial's result, or first step() all trials together."""

    def __init__(
        self,
        model: ModelOrFile | None,
        ticks: int,
        seeds: Iterable[int] | None,
        variants: Iterable[Variant] | None,
        threads: int | None,
        processes: int | None,
    ) -> None:
        self._processes = None if processes is None else operator.index(processes)
        if self._processes is not None and (self._processes < 1 or threads is not None):
            raise InputError(f"processes takes the place of threads, and must be at least 1, not {processes}")
        self._ticks = _arrays.tick(ticks)
        self._threads = len(os.sched_getaffinity(0)) if threads is None else operator.index(threads)
        self._seeds = None if seeds is None else [operator.index(seed) for seed in seeds]
        if not 1 <= self._ticks < 2**50 or self._threads < 1:
            raise InputError(f"ticks and threads must be at least 1, not {ticks} and {self._threads}")
        if not all(0 <= seed < 2**63 for seed in self._seeds or ()):
            raise InputError("a seed is a whole number from 0 to 2**63 - 1")
        if isinstance(variants, str | Mapping):
            raise InputError("variants is a sequence of models or functions")
        self._loaded = None if model is None else in_thread(lambda: _Loaded(model))
        self._variants = [None] if variants is None else variants
        self._stepped: list[tuple[_Plan, Trial, Any]] | None = None
        self._ended: list[TrialResult] = []  # the first of those
        self._interrupted = False

    def __iter__(self) -> Iterator[TrialResult]:
        if self._stepped is None:
            return self._run_all()
        self._check_whole()
        for plan, trial, value in self._stepped[len(self._ended) :]:
            self._ended.append(trial._finish(plan.variant, value))
        return iter(self._ended)

    def _check_whole(self) -> None:
        if self._interrupted:
            raise RunError("a step of these trials was interrupted: make them anew")

    def step(self, n: int, samples: Mapping[str, Any] | None = None) -> Values:
        """Takes all trials `n` ticks further. A sensor has a row for each trial, and so has each actuator."""
        if self._processes:
            raise InputError("trials that step together stay in this process: give threads, not processes")
        if self._stepped is None:
            self._stepped = self._begin_all()
        self._check_whole()
        trials = [trial for _, trial, _ in self._stepped]
        rows = dict(samples or {})
        for name, each in rows.items():
            if not hasattr(each, "__len__") or len(each) != len(trials):
                raise InputError(f"sensor {name} needs a sample for each of the {len(trials)} trials")
        if len({trial.tick() for trial in trials}) != 1:
            raise InputError("only trials that are at one tick can step together")
        for index, trial in enumerate(trials):
            end = trial._supply(n, {name: each[index] for name, each in rows.items()})
        values = self._side_by_side(trials, end)
        return {name: np.stack([each[name] for each in values]) for name in values[0]}

    def _side_by_side(self, trials: list[Trial], end: int) -> list[Values]:
        # Handing work to a thread takes as long as some hundred thousand updates of a cell.
        updates = (end - trials[0].tick()) * sum(each.size * each.steps for each in trials[0].info.modules)
        if self._threads == 1 or updates < 100_000:
            return [trial._run_until(end) for trial in trials]
        with ThreadPoolExecutor(self._threads) as pool:
            try:
                return list(pool.map(lambda trial: trial._run_until(end), trials))
            except KeyboardInterrupt:
                trials[0]._stop.set()
                self._interrupted = True
                raise

    def _plans(self, loads_later: bool = False) -> Iterator[_Plan]:
        for index, variant in enumerate(self._variants):
            model: _Loaded | ModelOrFile
            function = None
            if isinstance(variant, Model | str | os.PathLike):
                # A generator may change one model again and again.
                model = copy.deepcopy(variant) if loads_later else _Loaded(variant)
            elif variant is not None and not callable(variant):
                raise InputError(f"variant {index} is neither a model nor a function of a trial: {variant!r}")
            elif self._loaded is None:
                raise InputError(f"variant {index} is no model, so trials() needs one")
            else:
                model, function = self._loaded, variant
            for seed in [None] if self._seeds is None else self._seeds:
                yield _Plan(index, seed, model, function)

    def _begin(self, plan: _Plan, loaded: _Loaded, core: _core.Trial, stop: Stop) -> tuple[Trial, Any]:
        seed = loaded.info.seed if plan.seed is None else plan.seed
        core.restart(seed)
        trial = Trial(loaded, core, self._ticks, seed, stop)
        return trial, plan.function(trial) if plan.function else None

    def _begin_all(self) -> list[tuple[_Plan, Trial, Any]]:
        plans, stop = list(self._plans()), threading.Event()
        if not plans:
            raise InputError("there are no trials to step")
        with ThreadPoolExecutor(self._threads) as pool:
            cores = list(pool.map(lambda plan: _core.Trial(plan.load().core), plans))
        return [
            (plan, *self._begin(plan, plan.load(), core, stop))
            for plan, core in zip(plans, cores, strict=True)
        ]

    def _run_all(self) -> Iterator[TrialResult]:
        built = threading.local()

        def run(plan: _Plan, stop: Stop) -> TrialResult:
            if getattr(built, "model", None) is not plan.model:
                built.model = built.loaded = built.core = None  # or there would be two in memory
                built.loaded = plan.load()
                built.core, built.model = _core.Trial(built.loaded.core), plan.model
            try:
                trial, value = self._begin(plan, built.loaded, built.core, stop)
                return trial._finish(plan.variant, value)
            except Exception as error:
                seed = built.loaded.info.seed if plan.seed is None else plan.seed
                error.add_note(f"in the trial of variant {plan.variant} with seed {seed}")
                raise

        if self._processes:
            return in_processes(run, self._plans(loads_later=True), self._processes)
        return on_threads(run, self._plans(), self._threads)


def trials(
    model: ModelOrFile | None,
    ticks: int,
    *,
    seeds: Iterable[int] | None = None,
    variants: Iterable[Variant] | None = None,
    threads: int | None = None,
    processes: int | None = None,
) -> Trials:
    """One trial of `ticks` for each variant and seed, in that order. Nothing is saved.

    A seed gives new noise, as a fork's does. A variant is a function that gets a Trial of `model` at tick 0,
    or another model. If the function takes steps, the trial ends where they do. With `processes` in place
    of threads, Python's own work is shared out too.
    """
    return Trials(model, ticks, seeds, variants, threads, processes)
