"""Builds model files. Checking them is left to the loader that every run goes through."""

import contextlib
import os
import re
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeGuard

import numpy as np
import tomli_w
from numpy.typing import ArrayLike, NDArray

from . import _core
from ._core import InputError
from ._waiting import in_thread
from .records import SensorKind
from .rules import Number, Rule, Synapses

Table = dict[str, Any]
Plasticity = Mapping[str, Any]

_ROWS_AT_ONCE = 100_000


@dataclass(frozen=True)
class Population:
    """A population, or a slice of one."""

    name: str  # "module.population"
    neurons: range

    def __len__(self) -> int:
        return len(self.neurons)

    def __getitem__(self, index: int | slice) -> "Population":
        chosen = self.neurons[index]
        neurons = range(chosen, chosen + 1) if isinstance(chosen, int) else chosen
        if neurons.step != 1:
            raise InputError(f"a slice of {self.name} must be contiguous")
        return Population(self.name, neurons)

    def __str__(self) -> str:
        return f"{self.name}[{self.neurons.start}:{self.neurons.stop}]"


class Module:
    """As a group, it stands for all its populations."""

    def __init__(self, table: Table) -> None:
        self.name: str = table["name"]
        self._table = table

    def __str__(self) -> str:
        return self.name

    def population(
        self,
        name: str,
        size: int,
        cell: str,
        *,
        params: Mapping[str, Number | ArrayLike] | None = None,
        initial: Mapping[str, Number | ArrayLike] | None = None,
        record: bool | None = None,
        shape: Sequence[int] | None = None,
    ) -> Population:
        """A value is a number, a distribution, or a sequence with a number for each neuron."""
        params, initial = _per_neuron(params), _per_neuron(initial)
        neurons = range(size)
        _append(
            self._table,
            "population",
            name=name,
            size=size,
            shape=shape,
            cell=cell,
            params=params,
            initial=initial,
            record=record,
        )
        return Population(f"{self.name}.{name}", neurons)


Group = str | Module | Population


class Model:
    """Each method adds one table of the model file, and takes that table's keys."""

    def __init__(self, seed: int = 0, *, step: float | None = None) -> None:
        """`step` is in ms, for every module without its own."""
        self.seed = seed
        self._tables: Table = {} if step is None else {"step": _plain(step)}

    def module(
        self,
        name: str,
        *,
        nodes: Sequence[str] | None = None,
        interventions: Mapping[str, int] | None = None,
        step: float | None = None,
    ) -> Module:
        """With `interventions`, as in {"deadline": 5, "delay": 20}, it takes set() and silence()."""
        keys = {"nodes": nodes, "interventions": interventions, "step": step}
        return Module(_append(self._tables, "module", name=name, **keys))

    def project(
        self,
        source: Group,
        target: Group,
        connect: Rule,
        *,
        weight: Number | None = None,
        delay: Number | None = None,
        seed: int | None = None,
        weight_seed: int | None = None,
        plasticity: Plasticity | None = None,
    ) -> int:
        """Returns the projection's index. With a `seed` of its own, no other projection affects its draws."""
        ends = {"from": source, "to": target}
        seeds = {"seed": seed, "weight_seed": weight_seed}
        synapses = {"connect": connect, "weight": weight, "delay": delay}
        _append(self._tables, "projection", **ends, **synapses, **seeds, plasticity=plasticity)
        return len(self._tables["projection"]) - 1

    def poisson(
        self,
        to: Group,
        *,
        rate: float,
        weight: float,
        start: float | None = None,
        stop: float | None = None,
        every: float | None = None,
    ) -> None:
        poisson = {"rate": rate, "weight": weight}
        _append(self._tables, "stimulus", to=to, poisson=poisson, start=start, stop=stop, every=every)

    def current(
        self,
        to: Group,
        current: float,
        *,
        start: float | None = None,
        stop: float | None = None,
        every: float | None = None,
    ) -> None:
        _append(self._tables, "stimulus", to=to, current=current, start=start, stop=stop, every=every)

    def sensor(
        self,
        name: str,
        to: Group | None = None,
        *,
        deadline: int,
        delay: int,
        channels: int | None = None,
        gain: float | None = None,
        kind: SensorKind | None = None,
    ) -> None:
        """It has one channel by default, or for spikes one for each neuron. A modulator may lack `to`."""
        _append(
            self._tables,
            "sensor",
            name=name,
            to=to,
            kind=kind,
            channels=channels,
            gain=gain,
            deadline=deadline,
            delay=delay,
        )

    def actuator(self, name: str, source: Group, *, tau: float, channels: int = 1) -> None:
        _append(self._tables, "actuator", name=name, **{"from": source}, channels=channels, tau=tau)

    def probe(self, of: Group, variable: str = "v", *, every: float | None = None) -> int:
        """Returns the probe's index."""
        _append(self._tables, "probe", of=of, variable=variable, every=every)
        return len(self._tables["probe"]) - 1

    def save(self, path: str | os.PathLike[str]) -> Path:
        """Writes NAME.toml, and beside it NAME-projection-N.csv for each projection that is listed."""
        file = Path(path)
        document = {"seed": _plain(self.seed), **self._tables}
        projections = [dict(table) for table in document.get("projection", [])]
        rules = [table.get("connect") for table in projections]
        read = {(file.parent / rule["file"]).resolve() for rule in rules if _is_file(rule)}
        # No two models' names give the same prefix.
        prefix = f"{file.stem}-" if file.suffix == ".toml" else f"{file.name}."
        lists: dict[Path, Synapses] = {}
        for index, (table, rule) in enumerate(zip(projections, rules)):
            if isinstance(rule, Synapses):
                csv = file.with_name(f"{prefix}projection-{index}.csv")
                if csv.resolve() in read:
                    raise InputError(f"saving as {file} would replace {csv}, which this model reads")
                lists[csv], table["connect"] = rule, {"file": csv.name}
        text = tomli_w.dumps(document | ({"projection": projections} if projections else {}))
        _write_lists(lists, file.parent)
        file.write_text(text, encoding="utf-8")
        return file

    def synapses(self, projection: int) -> Synapses:
        """A projection's synapses exactly as a run would begin with them."""
        index = range(len(self._tables.get("projection", [])))[projection]
        with model_file(self) as file:
            return Synapses(*in_thread(lambda: _core.synapses(file, index)))


@contextlib.contextmanager
def model_file(model: Model | str | os.PathLike[str]) -> Iterator[Path]:
    """A file that holds the model. If it is a temporary one, the loader's errors quote it."""
    if not isinstance(model, Model):
        yield Path(model).absolute()
        return
    with tempfile.TemporaryDirectory(prefix="myelin-model-") as folder:
        try:
            yield model.save(Path(folder) / "model.toml")
        except InputError as error:
            raise InputError(_quoting(str(error), Path(folder))) from None


def _quoting(message: str, folder: Path) -> str:
    """Names the table that a line belongs to, since the file is about to go."""
    place = re.match(rf"{re.escape(str(folder))}/model\.toml:(\d+): ", message)
    cause = message[place.end() if place else 0 :].replace(f"{folder}/", "")
    if not place:
        return cause
    lines = (folder / "model.toml").read_text(encoding="utf-8").split("\n")
    at = int(place[1]) - 1
    headers = [index for index in range(at + 1) if lines[index].startswith("[[")]
    opening = lines[headers[-1] : headers[-1] + 3] if headers else []
    names = [line for line in opening if line.startswith(("[[", "name ", "from ", "to "))]
    quoted = dict.fromkeys([*names, lines[at].strip()])
    return "\n    ".join([cause, *quoted])


def _append(parent: Table, kind: str, /, **keys: object) -> Table:
    table = {key: _plain(value) for key, value in keys.items() if value is not None}
    parent.setdefault(kind, []).append(table)
    return table


def _plain(value: Any) -> Any:
    """A copy in the types that TOML has."""
    if isinstance(value, Module | Population):
        return str(value)
    if isinstance(value, Synapses):
        return Synapses(*(np.array(column) for column in _columns(value)))
    if hasattr(value, "__array__"):
        if np.ma.is_masked(value):
            raise InputError("a model takes numbers, not masked ones: use filled()")
        return np.asanyarray(value).tolist()
    if isinstance(value, Mapping):
        return {key: _plain(each) for key, each in value.items()}
    if isinstance(value, list | tuple | range):
        return [_plain(each) for each in value]
    return value


def _per_neuron(values: Mapping[str, Any] | None) -> Table | None:
    if not values:
        return None
    return {
        name: {"values": value} if isinstance(value, list) and name != "spike_ticks" else value
        for name, value in _plain(values).items()
    }


def _is_file(rule: object) -> TypeGuard[Table]:
    return isinstance(rule, dict) and isinstance(rule.get("file"), str)


def _columns(synapses: Synapses) -> tuple[NDArray[Any], ...]:
    return synapses.source, synapses.target, synapses.weight, synapses.delay


def _write_lists(lists: Mapping[Path, Synapses], folder: Path) -> None:
    """All or none, since a list that is cut short or mixed with earlier ones is a valid, other network."""
    if not lists:
        return
    with tempfile.TemporaryDirectory(prefix="synapses.partial-", dir=folder) as scratch:
        for file, synapses in lists.items():
            _write_list(Path(scratch) / file.name, synapses)
        for file in lists:
            (Path(scratch) / file.name).replace(file)


def _write_list(file: Path, synapses: Synapses) -> None:
    with file.open("wb") as out, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        out.write(b"source,target,weight,delay\n")
        starts = range(0, len(synapses), _ROWS_AT_ONCE)
        pieces = (
            [column[start : start + _ROWS_AT_ONCE] for column in _columns(synapses)] for start in starts
        )
        out.writelines(threads.map(_core.synapse_lines, pieces))
