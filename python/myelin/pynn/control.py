"""PyNN's module-level functions."""

import os
from typing import Any

from pyNN import common, recording
from pyNN.connectors import FixedProbabilityConnector

from ..model import Model
from ..running import MachineOptions
from . import simulator
from .history import History
from .models import StaticSynapse
from .populations import Population
from .projections import Projection
from .simulator import state
from .translation import poisson_drives, translate

_RUN_OPTIONS = {*MachineOptions.__annotations__, "pace", "lead"}


def setup(timestep: float = 1.0, min_delay: float | str = "auto", **extra: Any) -> int:
    """Also takes `rng_seed`, `out` and the options of `myelin.run`. Other backends' options are ignored."""
    if timestep != 1:
        raise NotImplementedError(f"a timestep of {timestep} ms is not supported: it is always 1 ms")
    common.setup(timestep, min_delay, **extra)
    if state.segment:
        state.segment.discard()
    state.clear()
    if min_delay != "auto":
        state.given_min_delay = float(min_delay)
    if extra.get("max_delay", "auto") != "auto":
        state.max_delay = float(extra["max_delay"])
    state.rng_seed = int(extra.get("rng_seed", extra.get("seed", 0)))
    state.out = os.path.abspath(extra["out"]) if extra.get("out") is not None else None
    options: Any = {name: value for name, value in extra.items() if name in _RUN_OPTIONS}
    state.options = options
    return 0


def end(compatible_output: bool = True) -> None:
    """Writes the files that record() named. The data can still be read afterwards."""
    for population, variables, filename in state.write_on_end:
        population.write_data(recording.get_io(filename), variables)
    state.write_on_end = []
    if state.segment:
        state.segment.discard()


def reset(annotations: dict[str, Any] | None = None) -> None:
    """Goes back to 0 ms and the initial values, with the same synapses and new noise."""
    for recorder in state.recorders:
        recorder.store_to_cache(annotations)
        recorder.restart()
    state.reset()


def to_model() -> Model:
    """The network as it is now, to save, or to give sensors and actuators and run in closed loop."""
    state.refuse_once_running("to_model()")
    return translate(History().until_now(), poisson_drives(), 0)[0]


run, run_until = common.build_run(simulator)
run_for = run
initialize = common.initialize
get_current_time, get_time_step, get_min_delay, get_max_delay, num_processes, rank = (
    common.build_state_queries(simulator)
)
create = common.build_create(Population)
connect = common.build_connect(Projection, FixedProbabilityConnector, StaticSynapse)
record = common.build_record(simulator)
