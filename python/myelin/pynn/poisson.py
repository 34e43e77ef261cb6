"""Poisson sources. One that only gives each target its own unrecorded train is a *drive*.

A drive becomes a stimulus, which draws a count for each step and so is exact at any rate. But a stimulus
cannot be changed in a run. So from its first change on it is an ordinary source, if one can fire that fast.
"""

import warnings
from typing import NamedTuple

import numpy as np

from .. import rules
from .populations import Population, parts_of
from .projections import Projection
from .simulator import NEVER, Floats, in_steps, snapped, state

_FASTEST_HZ = 1000  # of a source in a model


def _nearly_poisson_hz() -> int:
    """Above this rate, one spike a step at most has a tenth less variance than a Poisson process."""
    return min(100 * state.steps_per_ms, _FASTEST_HZ)


class Drive(NamedTuple):
    rate: float
    first: int
    stop: int
    weight: float


def poisson_drives() -> dict[Population, Projection]:
    outputs: dict[Population, list[Projection]] = {}
    for projection in state.all(Projection):
        for part in parts_of(projection.pre):
            outputs.setdefault(part.whole, []).append(projection)
    return {
        source: projection
        for source, (projection, *others) in outputs.items()
        if source.cell == "SpikeSourcePoisson"
        and not others
        and projection.plasticity() is None
        and not len(source.recorder.indices("spikes"))
        and (native := projection.native)
        and native.rule == rules.one_to_one()
        and not isinstance(native.weight, dict)
        and not isinstance(native.delay, dict)
    }


def is_too_fast_for_spikes(source: Population) -> bool:
    return bool(source.parameters["rate"].max() > _nearly_poisson_hz())


def drives_now(
    sources: dict[Population, Projection], before: dict[Population, Drive] | None
) -> dict[Population, Drive]:
    """Those of the sources that are stimuli from now on."""
    drives = {}
    for source, projection in sources.items():
        weight = projection.shared_weight()
        if weight is not None and all(np.all(values == values[0]) for values in source.parameters.values()):
            first, stop = window(source, source.parameters)
            drive = Drive(float(source.parameters["rate"][0]), int(first[0]), int(stop[0]), weight)
            if before is None or before.get(source) == drive or drive.rate > _FASTEST_HZ:
                if len(source.recorder.indices("spikes")):
                    state.refuse_once_running(f"starting to record {source.label} at {drive.rate:g} Hz")
                drives[source] = drive
    return drives


def window(source: Population, parameters: dict[str, Floats]) -> tuple[Floats, Floats]:
    """For each Poisson source, its first step and the one after its last."""
    start, duration = parameters["start"], parameters["duration"]
    if not (np.all(snapped(start) >= 0) and np.all(snapped(duration) >= 0)):
        raise ValueError(f"start and duration of {source.label} must be 0 or more")
    first, stop = np.ceil(np.minimum(in_steps([start, start + duration]), NEVER))
    return first, stop


def check_rates(source: Population, rates: Floats) -> None:
    trouble = (
        f"fires at most once in {state.dt:g} ms, at up to {_FASTEST_HZ} Hz. It is exact if it is unrecorded, "
        "has one rate that does not change, and feeds a single OneToOneConnector with one weight and delay"
    )
    if rates.max() > _FASTEST_HZ:
        raise NotImplementedError(f"SpikeSourcePoisson {source.label} at {rates.max():g} Hz {trouble}")
    if rates.max() > _nearly_poisson_hz():  # without the rate, or a loop would warn in every turn
        warnings.warn(
            f"SpikeSourcePoisson {source.label} is over {_nearly_poisson_hz()} Hz, and {trouble}",
            stacklevel=2,
        )
