"""Builds and runs spiking models in real time, and connects programs to them.

`myelin.pynn`, `myelin.neo` and `myelin.nwb` are imported by name, and need the extras of the same names.
"""

from ._core import VERSION as _VERSION
from ._core import InputError, RunError
from .actuators import Actuator
from .connection import Connection, Receipt, connect
from .local_trials import Trial, TrialResult, Trials, trials
from .model import Model, Module, Population
from .plasticity import dopamine, stdp, teacher, tsodyks
from .records import ForkInfo, Input, Intervention, Lesion, RunInfo, SpikeBatch, ValueBatch
from .rules import (
    Synapses,
    all_to_all,
    convolution,
    fixed_indegree,
    fixed_outdegree,
    fixed_total,
    from_file,
    gaussian,
    listed,
    lognormal,
    normal,
    one_to_one,
    probability,
    uniform,
)
from .running import PROGRAM, Job, check, fork, replay, resume, run, start, start_fork, start_resume, stop
from .streams import Stream

__version__ = _VERSION

__all__ = [
    "PROGRAM",
    "Actuator",
    "Connection",
    "ForkInfo",
    "Input",
    "InputError",
    "Intervention",
    "Job",
    "Lesion",
    "Model",
    "Module",
    "Population",
    "Receipt",
    "RunError",
    "RunInfo",
    "SpikeBatch",
    "Stream",
    "Synapses",
    "Trial",
    "TrialResult",
    "Trials",
    "ValueBatch",
    "all_to_all",
    "check",
    "connect",
    "convolution",
    "dopamine",
    "fixed_indegree",
    "fixed_outdegree",
    "fixed_total",
    "fork",
    "from_file",
    "gaussian",
    "listed",
    "lognormal",
    "normal",
    "one_to_one",
    "probability",
    "replay",
    "resume",
    "run",
    "start",
    "start_fork",
    "start_resume",
    "stdp",
    "stop",
    "teacher",
    "trials",
    "tsodyks",
    "uniform",
]
