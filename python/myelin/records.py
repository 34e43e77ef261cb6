"""What a run says about its model, and the pieces in which its record is read."""

import json
from dataclasses import asdict, dataclass, field
from datetime import datetime
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

Status = Literal["accepted", "late"]
SensorKind = Literal["current", "rate", "spikes", "level"]

# Of the variables that a probe can sample.
UNITS = {"v": "mV", "u": "mV/ms", "w": "nA", "gsyn_exc": "uS", "gsyn_inh": "uS"}


@dataclass(frozen=True)
class PopulationInfo:
    name: str
    first: int  # its first neuron, counted within the module
    size: int
    cell: str
    record: bool
    shape: (
        tuple[int, ...] | None
    )  # rows and columns, after maps if there are several; the neurons lie in row order


@dataclass(frozen=True)
class ModuleInfo:
    name: str
    populations: tuple[PopulationInfo, ...]
    steps: int  # in a tick

    @property
    def size(self) -> int:
        return sum(population.size for population in self.populations)


@dataclass(frozen=True)
class ProjectionInfo:
    source_module: int
    sources: int  # how many neurons its `from` has
    target_module: int
    targets: int
    plasticity: str | None  # its rule


@dataclass(frozen=True)
class SensorInfo:
    name: str
    module: int
    channels: int
    deadline: int
    delay: int
    kind: SensorKind
    # `module`, and those whose learning it modulates.
    modules: frozenset[int] = field(default=frozenset(), compare=False)


@dataclass(frozen=True)
class ActuatorInfo:
    name: str
    module: int
    channels: int
    variable: str = ""  # whose mean it gives, in place of a rate
    has_units: bool = True

    @property
    def unit(self) -> str:
        return "Hz" if not self.variable else UNITS[self.variable] if self.has_units else "dimensionless"


@dataclass(frozen=True)
class ProbeInfo:
    module: int
    first: int  # counted within the module
    size: int
    variable: str
    every: float  # ms
    has_units: bool  # cells of equations have bare numbers
    ranges: tuple[tuple[int, int], ...] = ()  # of its neurons, which may be scattered
    names: tuple[str, ...] = ()  # of its columns, such as "mean(v)", unless they are its neurons

    @property
    def columns(self) -> int:
        return len(self.names) or self.size

    @property
    def unit(self) -> str:
        return UNITS[self.variable] if self.has_units else "dimensionless"


@dataclass(frozen=True)
class ForkInfo:
    """Where a fork came from. One that an earlier release made knows only its tick and seed."""

    tick: int  # the first that is its own
    seed: int  # of stimuli and Poisson sources from there on
    parent: str | None = None  # its folder at the time
    parent_id: str | None = None  # as in its run.json
    interventions_left_behind: int | None = None
    later_seeds: str | None = None  # which it follows its parent in, such as "9 from tick 600"
    edited_at: int | None = None  # where the record begins, if it or an ancestor had an edited model
    afresh: str | None = None  # what did not take its state over then

    def annotations(self) -> dict[str, int | str]:
        """As exported files name them."""
        return {f"fork_{name}": value for name, value in asdict(self).items() if value is not None}


@dataclass(frozen=True)
class RunInfo:
    """Everything is in declared order, so the record's indices point into these tuples."""

    id: int
    seed: int
    first_tick: int
    paced: bool
    modules: tuple[ModuleInfo, ...]
    sensors: tuple[SensorInfo, ...]
    actuators: tuple[ActuatorInfo, ...]
    probes: tuple[ProbeInfo, ...]
    started: datetime | None  # runs of version 0.1.0 do not say
    lockstep: bool
    fork: ForkInfo | None
    projections: tuple[ProjectionInfo, ...]

    def probed(self, probe: int) -> list[tuple[str, int]]:
        """For each of a probe's neurons: the population, and the neuron's index within it."""
        of = self.probes[probe]
        return [
            (each.name, neuron - each.first)
            for each in self.modules[of.module].populations
            for first, last in of.ranges
            for neuron in range(max(first, each.first), min(last, each.first + each.size))
        ]

    def spike_times(self, batch: "SpikeBatch") -> NDArray[np.float64]:
        """In ms: the end of each spike's step."""
        if all(module.steps == 1 for module in self.modules):
            return np.add(batch.tick, 1, dtype=np.float64)
        steps = np.array([module.steps for module in self.modules])[batch.module]
        return np.asarray((batch.tick * steps + batch.step + 1) / steps)

    def sample_times(self, probe: int, start: int, stop: int) -> NDArray[np.float64]:
        """In ms: when a probe samples in the ticks [start, stop)."""
        steps, interval = self._sampling(probe)
        return (np.arange(start * steps // interval, stop * steps // interval) + 1) * interval / steps

    def first_sample_time(self, probe: int, start: int) -> float:
        """The first of those, if the run goes on for long enough."""
        steps, interval = self._sampling(probe)
        return (start * steps // interval + 1) * interval / steps

    def _sampling(self, probe: int) -> tuple[int, int]:
        """The steps in a tick, and between two samples."""
        steps = self.modules[self.probes[probe].module].steps
        return steps, round(self.probes[probe].every * steps)


def run_info(described: dict[str, Any]) -> RunInfo:
    fork = json.loads(described["fork"])
    return RunInfo(
        described["id"],
        described["seed"],
        described["first_tick"],
        described["paced"],
        tuple(
            ModuleInfo(
                module["name"],
                tuple(PopulationInfo(**each) for each in module["populations"]),
                module["steps"],
            )
            for module in described["modules"]
        ),
        tuple(SensorInfo(**each) for each in described["sensors"]),
        tuple(ActuatorInfo(**each) for each in described["actuators"]),
        tuple(ProbeInfo(**each) for each in described["probes"]),
        datetime.fromisoformat(described["started"]) if described["started"] else None,
        described["lockstep"],
        ForkInfo(**fork) if fork else None,
        tuple(ProjectionInfo(**each) for each in described["projections"]),
    )


@dataclass(frozen=True, slots=True, eq=False)
class SpikeBatch:
    """The spikes of ticks [start, stop): by tick, then module, then neuron, then step."""

    start: int
    stop: int
    tick: NDArray[np.int64]
    module: NDArray[np.uint32]  # by declared index
    neuron: NDArray[np.uint32]  # within the module
    step: NDArray[np.uint8]  # within the tick


@dataclass(frozen=True, slots=True, eq=False)
class ValueBatch:
    """For each probe or actuator, by declared index: a row for each tick of [start, stop).

    A probe with `every` has a row for each of RunInfo.sample_times() instead.
    """

    start: int
    stop: int
    values: dict[int, NDArray[np.float32]]


class Input(NamedTuple):
    sensor: str
    tick: int
    status: Status
    values: NDArray[np.float32] | NDArray[np.uint32]  # a sensor of spikes gives indices


class Intervention(NamedTuple):
    module: str  # empty for a reset
    tick: int
    status: Status
    text: str  # such as "set v1.exc[0:10] i_offset=0.5"


class Lesion(NamedTuple):
    """Neighbouring cells of one population that were silenced in ticks [start, stop)."""

    module: str
    population: str
    neurons: range  # within the population
    start: int
    stop: int | None  # None if it lasts
