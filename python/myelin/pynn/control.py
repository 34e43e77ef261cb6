"""PyNN's module-level functions."""

import atexit
import gc
import os
from types import SimpleNamespace
from typing import Any

from pyNN import common
from pyNN.connectors import FixedProbabilityConnector

from ..model import Model
from ..running import LaunchOptions
from . import simulator
from .blocks import Selection, block_of, write
from .electrodes import CurrentSource
from .history import History
from .interrupts import uninterrupted
from .models import StaticSynapse
from .poisson import is_too_fast_for_spikes
from .populations import Population
from .projections import Projection
from .segment import Segment
from .simulator import in_steps, snapped, state
from .translation import all_inputs, translate, with_recorded_spikes
from .units import takes_units
from .waveforms import Steps

_MOST_STEPS_PER_MS = 100


class _Clock:
    """What PyNN's run() advances."""

    def __init__(self) -> None:
        self.segment = Segment()

    @property
    def dt(self) -> float:
        return state.dt

    @property
    def t(self) -> float:
        return state.t

    def run_until(self, time: float) -> None:
        stop = in_steps(time)
        if stop % 1:
            raise NotImplementedError(f"cannot run until {time} ms: the time step is {state.dt:g} ms")
        if stop > state.now:
            self.segment.run_until(int(stop))
        for population in state.all(Population):
            population.recorder.has_run = True


_clock = _Clock()
state.synapses_at = lambda projection, time: _clock.segment.synapses(projection, time)
atexit.register(lambda: _clock.segment.discard())


@takes_units
def setup(
    timestep: float = common.control.DEFAULT_TIMESTEP, min_delay: float | str = "auto", **extra: Any
) -> int:
    """Also takes `rng_seed`, `out` and the options of `myelin.run`. Other backends' options are ignored."""
    steps_per_ms = round(1 / timestep) if timestep > 0 else 0
    if steps_per_ms > _MOST_STEPS_PER_MS or snapped(steps_per_ms * timestep) != 1:
        raise NotImplementedError(
            f"a timestep of {timestep} ms is not supported: "
            f"it must be 1/n ms, for a whole n from 1 to {_MOST_STEPS_PER_MS}"
        )
    common.setup(timestep, min_delay, **extra)
    had_run = state.now > 0 or state.segment_counter > 0
    _clock.segment.discard()
    _clock.segment = Segment()
    for projection in state.all(Projection):
        projection.note_end_of_network()
    _let_go_of_populations()
    state.clear(steps_per_ms)
    if had_run:
        gc.collect()  # Their recordings would wait for it, since it goes by the number of objects.
    if min_delay != "auto":
        state.given_min_delay = float(in_steps(min_delay)) / steps_per_ms
    if extra.get("max_delay", "auto") != "auto":
        state.max_delay = float(snapped(extra["max_delay"]))
    state.rng_seed = int(extra.get("rng_seed", extra.get("seed")) or 0)
    state.out = os.path.join(os.getcwd(), extra["out"]) if extra.get("out") is not None else None
    options: Any = {name: value for name, value in extra.items() if name in LaunchOptions.__annotations__}
    state.options = options
    state.paced = extra.get("pace") in (True, "on")
    return 0


def _let_go_of_populations() -> None:
    """A population's cells point back to it from a NumPy array, through which the collector cannot see."""
    for population in state.all(Population):
        for cell in population.all_cells:
            cell.let_go_of_parent()


def end(compatible_output: bool = True) -> None:
    """Writes the files that record() named. The data can still be read afterwards."""
    # Several calls may name one file, which then holds it all.
    files: dict[object, tuple[Any, dict[tuple[Population, str], set[int]]]] = {}
    for cells, variables, file in state.write_on_end:
        name = file if isinstance(file, str) else getattr(file, "filename", None)
        for variable in cells.selections(variables or [])[0].variables():
            _, contents = files.setdefault(os.path.realpath(name) if name else id(file), (file, {}))
            contents.setdefault((cells.whole, variable), set()).update(cells.indices.tolist())
    for file, contents in files.values():
        write(file, block_of(_side_by_side(contents)))
    state.write_on_end = []
    _clock.segment.discard()


def _side_by_side(contents: dict[tuple[Population, str], set[int]]) -> list[Selection]:
    """With the channels numbered as in an assembly of the populations."""
    offsets: dict[Population, int] = {}
    selections = []
    for (population, variable), chosen in contents.items():
        offset = offsets.setdefault(population, sum(each.size for each in offsets))
        cells = population.indices[sorted(chosen)]
        selections.append(Selection(population.recorder, cells, offset + cells, variable))
    return selections


def reset(annotations: dict[str, Any] | None = None) -> None:
    """Goes back to 0 ms and the initial values, with the same synapses and new noise."""
    _clock.segment.discard()
    with uninterrupted():
        _clock.segment = _clock.segment.successor()
        state.now = 0
        state.segment_counter += 1
        for population in state.all(Population):
            population.recorder.next_trial(annotations)
            population.assigned.clear()
        for source in state.all(CurrentSource):
            source.restart()
        for projection in state.all(Projection):
            projection.note_reset()


def to_model() -> Model:
    """The network as it is now, to save, or to give sensors and actuators and run in closed loop.

    It records all spikes, unless the script has chosen whose to record.
    """
    state.refuse_once_running("to_model()")
    recorded = with_recorded_spikes() or state.all(Population)
    for source in state.all(CurrentSource):
        if source.targets and not isinstance(source.waveform(), Steps):
            raise NotImplementedError(f"a model has no {type(source).__name__}: use a sensor in its place")
    history = History(may_be_drive=is_too_fast_for_spikes)
    history.note_present()
    # A drive leaves cells that do not fire at its rate. Renamed, they cannot be used by mistake.
    names = {source: source.name for source in history.first.drives}
    try:
        for source in names:
            source.name = source.name[-88:] + "_as_stimulus"  # within 100 characters
        spiking = [each for each in recorded if each not in names]
        return translate(history, 0, spiking, all_inputs(history.first))[0]
    finally:
        for source, name in names.items():
            source.name = name


run, run_until = common.build_run(SimpleNamespace(state=_clock))
run_for = run
initialize = common.initialize
get_current_time, get_time_step, get_min_delay, get_max_delay, num_processes, rank = (
    common.build_state_queries(simulator)
)
create = common.build_create(Population)
connect = common.build_connect(Projection, FixedProbabilityConnector, StaticSynapse)
record = common.build_record(simulator)
