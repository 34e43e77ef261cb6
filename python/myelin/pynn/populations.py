"""Populations and their views. Parameters are drawn here, by PyNN's generators, and listed in the model."""

import os
import re
import warnings
from copy import copy
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import common, errors
from pyNN.parameters import LazyArray, ParameterSpace, simplify
from pyNN.random import NumpyRNG

from .. import model
from . import simulator
from .blocks import Recorded, Selection
from .generators import live, usable
from .models import cell_name, has_equations, with_rows_listed
from .recording import Recorder
from .simulator import Floats, Indices, state
from .units import plain, takes_units

DEFAULT_MODULE = "main"
Parameters = dict[str, NDArray[Any]]


class Sampled:
    size: int

    def sample(self, n: int, rng: Any = None) -> Any:
        return self[np.sort(usable(rng or NumpyRNG()).permutation(np.arange(self.size))[:n])]  # type: ignore[index]


class Assembly(Recorded, Sampled, common.Assembly):
    _simulator = simulator

    @property
    def receptor_types(self) -> list[str]:
        """In the cells' order. PyNN's come out of a set."""
        shared = super().receptor_types
        return [kind for kind in self.populations[0].receptor_types if kind in shared]

    @property
    def position_generator(self) -> Any:
        """A row for each cell, as a population gives. PyNN's has columns."""
        return self.positions.T.__getitem__

    def __getitem__(self, index: Any) -> Any:
        """PyNN would count a negative index from the end of the first population."""
        chosen = np.arange(self.size)[list(index) if isinstance(index, tuple) else index]
        return super().__getitem__(_ascending(chosen) if np.ndim(chosen) else chosen)

    def set(self, **parameters: Any) -> None:
        for part, values in self._shares(parameters):
            part.set(**values)

    def initialize(self, **initial_values: Any) -> None:
        for part, values in self._shares(initial_values):
            part.initialize(**values)

    def _shares(self, values: dict[str, Any]) -> list[tuple["Cells", dict[str, Any]]]:
        """Divides what has a value for each cell, as get() returns it, among the populations."""
        divided = [name for name, value in values.items() if _is_for_each_of(self.size, name, value)]
        return [
            (part, values | {name: values[name][first : first + part.size] for name in divided})
            for first, part in with_offsets(self)
        ]

    def get_data(self, *arguments: Any, **keywords: Any) -> Any:
        block = super().get_data(*arguments, **keywords)
        block.name, block.description = self.label, self.describe()
        block.annotate(label=self.label, size=self.size)
        return block

    def selections(self, variables: Any) -> list[Selection]:
        return [
            Selection(part.recorder, part.indices, first + np.arange(part.size), variables)
            for first, part in with_offsets(self)
        ]


class Cells(Recorded, Sampled, common.BasePopulation):
    """What a population and a view have in common: some `indices` of a `whole` population."""

    _simulator = simulator
    _assembly_class = Assembly

    whole: "Population"
    indices: Indices

    def refuse_if_stale(self) -> None:
        if self.whole.names_beside is not state.names:
            raise ValueError(f"{self.label} was made before the last setup(), and is not in this network")

    def record(
        self,
        variables: Any,
        to_file: Any = None,
        sampling_interval: float | None = None,
        locations: Any = None,
    ) -> None:
        self.refuse_if_stale()
        file = os.fspath(to_file) if isinstance(to_file, os.PathLike) else to_file
        if isinstance(file, bool):  # as from record_v(), where it names no file
            file = None
        if not (file is None or isinstance(file, str) or hasattr(file, "write_block")):
            raise TypeError(f"to_file is a file's name or a Neo IO, not {file!r}")
        super().record(variables, None, plain(sampling_interval), locations)
        if file is not None:
            self.recorder.file = file
            state.write_on_end.append((self, copy(variables), file))

    def selections(self, variables: Any) -> list[Selection]:
        return [Selection(self.recorder, self.indices, self.indices, variables)]

    def variables(self) -> list[str]:
        """Those that may have an initial value."""
        known = self.celltype.default_initial_values
        return [name for name in known if name in ("v", "u", "w") or has_equations(self.celltype)]

    def signals(self) -> list[str]:
        """The variables that can be recorded."""
        return [name for name in self.celltype.recordable if name != "spikes"]

    def is_contiguous(self) -> bool:
        return bool(np.all(np.diff(self.indices) == 1))

    @property
    def group(self) -> model.Population:
        """These cells in the model that to_model() gives."""
        if not self.is_contiguous():
            raise NotImplementedError(f"{self.label} is not a contiguous slice, so it is not a group")
        whole = model.Population(f"{self.whole.module}.{self.whole.name}", range(self.whole.size))
        return whole[int(self.indices[0]) : int(self.indices[-1]) + 1]

    @takes_units
    def set(self, **parameters: Any) -> None:
        super().set(**with_rows_listed(parameters))

    @takes_units
    def initialize(self, **initial_values: Any) -> None:
        for variable, value in initial_values.items():
            known = self.celltype.default_initial_values
            if variable not in known:
                raise errors.NonExistentParameterError(variable, self.whole.cell, list(known))
            drawn = LazyArray(live(value), shape=(self.size,), dtype=float).evaluate()
            if variable not in self.variables() and np.any(drawn):
                raise NotImplementedError(f"an initial {variable} other than 0 is not supported")
            values = self.whole.initial(variable)
            values[self.indices] = drawn
            if variable not in self.variables():
                state.refuse_once_running(f"initializing {variable}")
            elif state.t:
                self.whole.assigned.setdefault(variable, np.zeros(self.whole.size, bool))[self.indices] = True
            self.whole.initial_values[variable] = LazyArray(simplify(values), shape=values.shape, dtype=float)

    def _set_cell_initial_value(self, cell: Any, variable: str, value: float) -> None:
        cell.as_view().initialize(**{variable: value})

    def _get_view(self, selector: Any, label: str | None = None) -> "PopulationView":
        return PopulationView(self, selector, label)

    def _get_parameters(self, *names: str) -> ParameterSpace:
        stored = self.whole.parameters
        values = {name: simplify(stored[name][self.indices]) for name in names if name in stored}
        values = {name: _copied(value) for name, value in values.items()}
        return ParameterSpace(values, self.celltype.get_schema(), (self.size,))

    def _set_parameters(self, parameter_space: ParameterSpace) -> None:
        """Replaces what it changes, so that the history can hold on to the old values."""
        stored = dict(self.whole.parameters)
        for name, value in parameter_space.evaluate(simplify=True).items():
            stored[name] = stored[name].copy()
            stored[name][self.indices] = _copied(value)
        self.whole.parameters = stored


class PopulationView(Cells, common.PopulationView):
    def __init__(self, parent: Cells, selector: Any, label: str | None = None) -> None:
        if not isinstance(selector, slice) or (selector.step or 1) < 0:
            selector = _ascending(
                np.arange(parent.size)[list(selector) if isinstance(selector, tuple) else selector]
            )
        super().__init__(parent, selector, label)
        self.whole = parent.whole
        self.indices = parent.indices[self.mask]


class Population(Cells, common.Population):
    """`module="v1"`, or `annotate(module="v1")` in a script for several backends, puts it in that module."""

    _recorder_class = Recorder

    def __init__(self, *arguments: Any, module: str = DEFAULT_MODULE, **keywords: Any) -> None:
        state.refuse_once_running("creating a Population")
        state.announce_change_of(module)
        self.whole = self
        self.names_beside = state.names  # which tells its network from a later one
        self.module = module
        # By variable: the cells that initialize() has set since the last run().
        self.assigned: dict[str, NDArray[np.bool_]] = {}
        super().__init__(*arguments, **keywords)
        self.name = re.sub(r"[^A-Za-z0-9_-]", "_", self.label)[:90]
        while self.name in state.names:
            self.name += f"-{len(state.names)}"
        state.names.add(self.name)
        state.all(Population).append(self)

    def annotate(self, **annotations: Any) -> None:
        if annotations.get("module", self.module) != self.module:
            state.refuse_once_running("moving a Population to another module")
            state.announce_change_of(self.module)
            state.announce_change_of(annotations["module"])
            self.module = annotations["module"]
        super().annotate(**annotations)

    def initial(self, variable: str) -> Floats:
        values = np.zeros(self.size)
        if variable in self.initial_values:
            values[:] = self.initial_values[variable].evaluate()
        return values

    def _create_cells(self) -> None:
        self.cell = cell_name(self.celltype)
        self.indices = np.arange(self.size)
        self.all_cells = np.array([simulator.ID(state.next_id + index) for index in range(self.size)], object)
        state.next_id += self.size
        for cell in self.all_cells:
            cell.parent = self
        self._mask_local = np.ones(self.size, bool)
        space = self.celltype.native_parameters
        space.shape = (self.size,)
        self.parameters: dict[str, Any] = {
            name: np.zeros(self.size, object if name == "spike_times" else float) for name, _ in space.items()
        }
        self._set_parameters(space)


class FixedCells:
    """An attribute that gives the cells that it was given, though their assembly has grown since."""

    def __set_name__(self, owner: type, name: str) -> None:
        self._name = f"_{name}"

    def __set__(self, instance: object, cells: Any) -> None:
        as_given = cells
        if isinstance(cells, Assembly):
            as_given = copy(cells)
            as_given.populations = list(cells.populations)
        setattr(instance, self._name, (cells, as_given))

    def __get__(self, instance: object, owner: type) -> Any:
        cells, as_given = getattr(instance, self._name)
        return cells if parts_of(cells) == parts_of(as_given) else as_given


def parts_of(cells: Any) -> list[Cells]:
    """Of a population, a view or an assembly."""
    return list(cells.populations) if isinstance(cells, Assembly) else [cells]


def with_offsets(cells: Any) -> list[tuple[int, Cells]]:
    """Each part, with the index of its first cell."""
    parts = parts_of(cells)
    return list(zip(np.cumsum([0, *(part.size for part in parts)]).tolist(), parts))


def _ascending(indices: Indices) -> Indices:
    if np.any(np.diff(indices) <= 0):
        warnings.warn(
            "as on PyNN's other backends, a view has its cells once each and in ascending order", stacklevel=5
        )
    return np.unique(indices)


def _is_for_each_of(size: int, name: str, value: Any) -> bool:
    if not (isinstance(value, list | tuple) or getattr(value, "ndim", 0) > 0) or len(value) != size:
        return False
    return name != "spike_times" or not np.isscalar(value[0])


def _copied(value: Any) -> Any:
    """PyNN's sequences share their arrays with the script, which may go on to change them."""
    if hasattr(value, "value"):
        if np.any(np.diff(value.value) < 0):
            raise errors.InvalidParameterValueError("spike_times must be in increasing order")
        return type(value)(np.array(value.value, float))
    if isinstance(value, np.ndarray) and value.dtype == object:
        return [_copied(each) for each in value]
    return value
