"""Builds model files. Checking them is left to the loader that every run goes through."""

import contextlib
import os
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike

from . import _core
from ._core import InputError
from ._matrices import with_matrices
from ._model_files import ModelFiles, Table
from ._neuron_values import for_each_neuron
from ._units import bare
from ._waiting import in_thread
from .population import Population as Population
from .records import SensorKind
from .rules import Number, Rule, Synapses

Plasticity = Mapping[str, Any]
Receptor = str | Mapping[str, float]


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
        ids: ArrayLike | None = None,
        labels: Mapping[str, ArrayLike] | None = None,
    ) -> Population:
        """A value is a number, a distribution, or a sequence with a number for each neuron.

        `ids`, and each of the `labels`, have an entry for each neuron, by which where() finds them.
        """
        params, initial = _per_neuron(params, size), _per_neuron(initial, size)
        population = Population.labelled(f"{self.name}.{name}", size, ids, labels)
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
        return population


Group = str | Module | Population


class Model:
    """Each method adds one table of the model file, and takes that table's keys."""

    def __init__(
        self, seed: int = 0, *, step: float | None = None, resets: Mapping[str, int] | None = None
    ) -> None:
        """`step` is in ms, for every module without its own.

        With `resets`, as in {"deadline": 0, "delay": 0}, its runs and trials take reset().
        """
        self.seed = seed
        keys = {"step": step, "resets": resets}
        self._tables = Table(
            "model", {key: _plain(value) for key, value in keys.items() if value is not None}
        )

    def cell(
        self,
        name: str,
        equations: str,
        *,
        threshold: str | None = None,
        reset: str | None = None,
        refractory: float | str | None = None,
        method: str | None = None,
        receptors: Mapping[str, str] | None = None,
        params: Mapping[str, Number] | None = None,
        initial: Mapping[str, Number | str] | None = None,
        each_step: str | None = None,
        max_step: float | None = None,
    ) -> str:
        """Defines a cell by its equations, and returns the name by which populations take it."""
        firing = {"threshold": threshold, "reset": reset, "refractory": refractory}
        stepping = {"method": method, "each_step": each_step, "max_step": max_step}
        names = {"receptors": receptors, "params": params, "initial": initial}
        _append(self._tables, "cell", name=name, equations=equations, **firing, **stepping, **names)
        return name

    def synapse(
        self,
        name: str,
        equations: str | None = None,
        *,
        on_pre: str | None = None,
        on_post: str | None = None,
        params: Mapping[str, float] | None = None,
        initial: Mapping[str, Number | str] | None = None,
    ) -> str:
        """Defines a rule of plasticity, and returns the name that projections take as their `plasticity`.

        They may also take {"rule": name, ...}, with a modulator and their own values of the parameters.
        """
        texts = {"equations": equations, "on_pre": on_pre, "on_post": on_post}
        _append(self._tables, "synapse", name=name, **texts, params=params, initial=initial)
        return name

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
        plasticity: Plasticity | str | None = None,
        receptor: Receptor | None = None,
    ) -> int:
        """Returns the projection's index. With a `seed` of its own, no other projection affects its draws."""
        ends = {"from": source, "to": target}
        seeds = {"seed": seed, "weight_seed": weight_seed}
        synapses = {"connect": connect, "weight": weight, "delay": delay, "receptor": receptor}
        _append(self._tables, "projection", **ends, **synapses, **seeds, plasticity=plasticity)
        return len(self._tables["projection"]) - 1

    def connectome(
        self,
        sources: Sequence[Group],
        targets: Sequence[Group],
        connect: Rule,
        *,
        weight: Number | ArrayLike,
        delay: Number | ArrayLike,
        plasticity: Plasticity | str | None = None,
        receptor: Receptor | None = None,
    ) -> None:
        """Projections between pairs of groups. Any number may be a matrix, with a row for each source.

        The first of `connect`, `weight` and `delay` that has one links the pairs for which it is not 0. Their
        indices follow those of all project() calls, row by row.
        """
        if isinstance(sources, str | Population) or isinstance(targets, str | Population):
            raise InputError("sources and targets are each a list of groups")
        given = {"connect": connect, "weight": weight, "delay": delay}
        keys = {key: with_matrices(key, value, (len(sources), len(targets))) for key, value in given.items()}
        ends = {"from": list(sources), "to": list(targets)}
        _append(self._tables, "connectome", **ends, **keys, plasticity=plasticity, receptor=receptor)

    def poisson(
        self,
        to: Group,
        *,
        rate: float,
        weight: float,
        start: float | None = None,
        stop: float | None = None,
        every: float | None = None,
        receptor: Receptor | None = None,
    ) -> None:
        poisson = {"rate": rate, "weight": weight}
        _append(
            self._tables,
            "stimulus",
            to=to,
            poisson=poisson,
            start=start,
            stop=stop,
            every=every,
            receptor=receptor,
        )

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

    def noise(
        self,
        to: Group,
        *,
        sd: float,
        mean: float = 0,
        interval: float = 1,
        start: float | None = None,
        stop: float | None = None,
        every: float | None = None,
    ) -> None:
        """A normal current that is drawn anew for each cell every `interval` ms."""
        noise = {"mean": mean, "sd": sd, "interval": interval}
        _append(self._tables, "stimulus", to=to, noise=noise, start=start, stop=stop, every=every)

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

    def actuator(
        self,
        name: str,
        source: Group,
        *,
        tau: float | None = None,
        channels: int = 1,
        variable: str | None = None,
    ) -> None:
        """Each channel gives its cells' rate, or their mean of a `variable`. Only that needs no `tau`."""
        keys = {"from": source, "channels": channels, "tau": tau, "variable": variable}
        _append(self._tables, "actuator", name=name, **keys)

    def probe(
        self,
        of: Group | int,
        variable: str | None = None,
        *,
        every: float | None = None,
        reduce: Literal["mean", "sum"] | None = None,
        pairs: ArrayLike | None = None,
    ) -> int:
        """Of cells' variable, by default `v`, or of a projection's weights. Returns the probe's index.

        `pairs` has rows of a source and a target, by default all that have a synapse, in ascending order.
        """
        if isinstance(of, int | np.integer):
            if pairs is None and reduce is None:
                synapses = self.synapses(int(of))
                pairs = np.unique(np.column_stack([synapses.source, synapses.target]), axis=0)
            keys: dict[str, object] = {"projection": of, "variable": variable}
        else:
            keys = {"of": of, "variable": "v" if variable is None else variable}
        _append(self._tables, "probe", **keys, every=every, reduce=reduce, pairs=pairs)
        return len(self._tables["probe"]) - 1

    def save(self, path: str | os.PathLike[str]) -> Path:
        """Writes NAME.toml, and beside it NAME-projection-N.csv and NAME-arrays.npy where it needs them."""
        self._files(Path(path)).write()
        return Path(path)

    def synapses(self, projection: int) -> Synapses:
        """A projection's synapses exactly as a run would begin with them."""
        in_connectome = projection >= 0 and "connectome" in self._tables
        index = projection if in_connectome else range(len(self._tables.get("projection", [])))[projection]
        with model_file(self) as file:
            return Synapses(*in_thread(lambda: _core.synapses(file, index)))

    def _count_synapses(self, projection: int) -> int:
        with model_file(self) as file:
            return in_thread(lambda: _core.count_synapses(file, projection))

    def _files(self, file: Path) -> ModelFiles:
        self._tables["seed"] = _plain(self.seed)
        return ModelFiles(self._tables, file)


@contextlib.contextmanager
def model_file(model: Model | str | os.PathLike[str]) -> Iterator[Path]:
    """A file that holds the model. If it is a temporary one, the loader's errors name the script's call."""
    if not isinstance(model, Model):
        yield Path(model).absolute()
        return
    with tempfile.TemporaryDirectory(prefix="myelin-model-") as folder:
        file = Path(folder, "model.toml")
        files = model._files(file)
        files.write()
        try:
            yield file
        except InputError as error:
            raise files.traced(error) from None


def _append(parent: Table, kind: str, /, **keys: object) -> Table:
    table = Table(kind, {key: _plain(value) for key, value in keys.items() if value is not None})
    parent.setdefault(kind, []).append(table)
    return table


def _plain(value: Any) -> Any:
    """A copy in the types that TOML has."""
    if isinstance(value, Module | Population):
        return str(value)
    if isinstance(value, Synapses):
        return Synapses(*map(np.array, map(bare, (value.source, value.target, value.weight, value.delay))))
    value = bare(value)
    if hasattr(value, "__array__"):
        if np.ma.is_masked(value):
            raise InputError("a model takes numbers, not masked ones: use filled()")
        return np.asanyarray(value).tolist()
    if isinstance(value, Mapping):
        return {key: _plain(each) for key, each in value.items()}
    if isinstance(value, list | tuple | range):
        return [_plain(each) for each in value]
    return value


def _per_neuron(values: Mapping[str, Any] | None, size: int) -> dict[str, Any] | None:
    return {name: for_each_neuron(name, value, size) for name, value in values.items()} if values else None
