"""Reading and setting a projection's weights and delays."""

import os
import warnings
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import common, errors
from pyNN.parameters import LazyArray
from pyNN.recording import files

from .listing import SOURCE, TARGET, TYPES, Columns
from .plasticity import shared_value
from .signs import Signs
from .simulator import Floats, state
from .synapse_values import exact_delay, over_pairs, rounded_delays, values_at
from .units import plain, takes_units

_OF_EACH = ("weight", "delay")
# From all synapses' values and the index of each pair's first.
_OF_A_PAIR: dict[str, Callable[[Any, Any], Any]] = {
    "sum": np.add.reduceat,
    "min": np.minimum.reduceat,
    "max": np.maximum.reduceat,
    "first": np.take,
    "last": lambda values, firsts: values[np.append(firsts[1:], len(values)) - 1],
}


class Connection(common.Connection):
    """One synapse. Its `weight` and `delay` can be set."""

    def __init__(self, projection: "Attributes", index: int) -> None:
        self.__dict__.update(_projection=projection, _index=index)

    def __getattr__(self, name: str) -> Any:
        if name not in TYPES and name not in self._projection.shared:
            raise AttributeError(name)
        return self._projection.column(name)[self._index].item()

    def __setattr__(self, name: str, value: float) -> None:
        if name not in _OF_EACH:
            raise AttributeError(f"cannot set {name}")
        self._projection.refuse_if_stale()
        self._projection.change(name, self._index, self._projection.checked(name, plain(value)))

    def as_tuple(self, *names: str) -> tuple[Any, ...]:
        return tuple(getattr(self, name) for name in names)


class _FileWithRemark:
    """Tells a model's `file` whether these conductances excite or inhibit. To PyNN it is a comment."""

    def __init__(self, file: Any, remark: str) -> None:
        self._file, self.close, self._remark = file, file.close, remark

    def write(self, data: Any, metadata: dict[str, Any]) -> None:
        self._file.write(data, {"columns": f"{metadata['columns']}  # {self._remark}"})


class Attributes(common.Projection):
    signs: Signs
    shared: dict[str, float]  # the parameters of its plasticity
    drawn: dict[str, Any]  # the distributions of those that only the engine knows

    def columns(self) -> Columns:
        """The synapses at 0 ms, with PyNN's indices and signs, by source and then target."""
        raise NotImplementedError

    def refuse_if_stale(self) -> None:
        raise NotImplementedError

    def weights_now(self) -> Floats:
        raise NotImplementedError

    def column(self, name: str) -> NDArray[Any]:
        """As it is at the script's present time."""
        self._refuse_drawn([name])
        if name in self.shared:
            return np.broadcast_to(self.shared[name], len(self))
        return self.weights_now() if name == "weight" else self.columns()[name]

    def change(self, name: str, which: int | slice, values: Any) -> None:
        raise NotImplementedError

    def change_shared(self, shared: dict[str, float]) -> None:
        raise NotImplementedError

    def checked(self, name: str, values: Any) -> Any:
        if name == "delay":
            if np.size(values) and np.ptp(values) == 0:
                exact_delay(np.ravel(values)[0])
            return rounded_delays(values)
        self.signs.check(values)
        return values

    def __getitem__(self, index: int) -> Connection:
        return Connection(self, range(len(self))[index])

    @property
    def connections(self) -> list[Connection]:
        return list(self)

    @takes_units
    def set(self, **attributes: Any) -> None:
        """Also takes a list with a value for each synapse, in the order of get()."""
        self.refuse_if_stale()
        self._refuse_drawn(attributes)
        known = [*_OF_EACH, *self.shared]
        for name in attributes.keys() - known:
            raise errors.NonExistentParameterError(name, type(self.synapse_type).__name__, known)
        shared = {name: shared_value(name, attributes.pop(name)) for name in attributes.keys() - _OF_EACH}
        changes = {name: self.checked(name, self._values(name, value)) for name, value in attributes.items()}
        for name, _ in shared.items() - self.shared.items():
            state.refuse_once_running(f"changing a synapse's {name}")
        for name, values in changes.items():
            self.change(name, slice(None), values)
        if shared.items() - self.shared.items():
            self.change_shared(self.shared | shared)

    def initialize(self, **initial_values: Any) -> None:
        for name in initial_values:
            if name in self.synapse_type.default_initial_values:
                raise NotImplementedError(f"initializing a synapse's {name} is not supported")
            raise errors.NonExistentParameterError(name, type(self.synapse_type).__name__, [])

    def save(
        self, attribute_names: Any, file: Any, format: str = "list", *arguments: Any, **keywords: Any
    ) -> None:
        """PyNN would write a single name into the header letter by letter."""
        names = (
            [attribute_names]
            if attribute_names in (*_OF_EACH, *self.shared) and format == "list"
            else attribute_names
        )
        path = os.fspath(file) if isinstance(file, os.PathLike) else file
        if isinstance(path, str):
            path = files.StandardTextFile(path, mode="w")
        if isinstance(path, files.StandardTextFile) and self.signs.remark and format == "list":
            path = _FileWithRemark(path, self.signs.remark)
        super().save(names, path, format, *arguments, **keywords)

    def _refuse_drawn(self, names: Iterable[str]) -> None:
        for name in self.drawn.keys() & names:
            raise NotImplementedError(f"{name} is drawn for each synapse, and cannot be read or set")

    def _values(self, name: str, value: Any) -> Any:
        """One for all synapses, or one for each."""
        if isinstance(value, list | tuple | np.ndarray) and np.ndim(value) > 0:
            value = np.array(value, float)
            if value.ndim == 1:
                return self._from_list(name, value)
            if value.shape == self.shape and self._has_repeats():
                if np.array_equal(value, self.get(name, "array"), equal_nan=True):
                    return self.column(name)
                warnings.warn(
                    f"each of a pair's several synapses gets the whole {name} of the matrix, "
                    "where get() gives their sum; a list sets them one by one",
                    stacklevel=3,
                )
        array = over_pairs(name, LazyArray(value, dtype=float), self)
        if array.is_homogeneous:
            return array.evaluate(simplify=True)
        return values_at(array, self.columns()[SOURCE], self.columns()[TARGET])

    def _from_list(self, name: str, values: Floats) -> Any:
        if len(values) == len(self):
            return values
        starts = self._starts_pair()
        if len(values) == starts.sum():  # as in PyNN: one for each connected pair
            return values[np.cumsum(starts) - 1]
        raise errors.InvalidDimensionsError(f"{name} has {len(values)} values for {len(self)} synapses")

    def _starts_pair(self) -> Any:
        """For each synapse, whether it is the first between its two cells."""
        columns = self.columns()
        return np.diff(columns[SOURCE] * self.post.size + columns[TARGET], prepend=-1) != 0

    def _has_repeats(self) -> bool:
        return not self._starts_pair().all()

    def _get_attributes_as_list(self, names: list[str]) -> list[tuple[Any, ...]]:
        return list(zip(*(self.column(name).tolist() for name in names)))

    def _get_attributes_as_arrays(self, names: list[str], multiple_synapses: str = "sum") -> list[Floats]:
        firsts = np.flatnonzero(self._starts_pair())
        pairs = (self.columns()[SOURCE][firsts], self.columns()[TARGET][firsts])
        arrays = [np.full(self.shape, np.nan) for _ in names]
        for name, array in zip(names, arrays if len(firsts) else ()):
            array[pairs] = _OF_A_PAIR[multiple_synapses](self.column(name), firsts)
        return arrays
