"""Names a population's cells by index, id or label."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._core import InputError


@dataclass(frozen=True)
class Population:
    """A population, or some of its cells, in ascending order."""

    name: str  # "module.population"
    neurons: Sequence[int]  # a range, or a tuple
    _labels: Mapping[str, NDArray[Any]] = field(default_factory=dict, compare=False, repr=False)

    @staticmethod
    def labelled(
        name: str, size: int, ids: ArrayLike | None, labels: Mapping[str, ArrayLike] | None
    ) -> "Population":
        given = {**({} if labels is None else labels), **({} if ids is None else {"id": ids})}
        columns = {key: np.array(values) for key, values in given.items()}
        for key, values in columns.items():
            if values.shape != (size,):
                raise InputError(
                    f"{key} needs an entry for each of the {size} cells of {name}, not {values.shape}"
                )
        if "id" in columns and len(np.unique(columns["id"])) < size:
            raise InputError(f"two cells of {name} have the same id")
        return Population(name, range(size), columns)

    def __len__(self) -> int:
        return len(self.neurons)

    def __getitem__(self, index: int | slice | ArrayLike) -> "Population":
        """By an index, a slice, ascending indices, or a mask."""
        if isinstance(index, slice):
            neurons = self.neurons[index]
        elif isinstance(index, int | np.integer):
            first = self.neurons[int(index)]
            neurons = range(first, first + 1)
        else:
            chosen = np.asarray(index)
            if chosen.ndim != 1 or (chosen.dtype.kind not in "iub" and len(chosen)):
                raise InputError(
                    f"cells of {self.name} are chosen by a flat sequence of indices, or by a mask"
                )
            neurons = tuple(np.asarray(self.neurons)[chosen].tolist()) if len(chosen) else ()
        ends = neurons[:2] if isinstance(neurons, range) else neurons
        if (np.diff(ends) <= 0).any():
            raise InputError(f"cells of {self.name} must be in ascending order, and each once: use np.unique")
        if neurons and neurons[-1] - neurons[0] == len(neurons) - 1:
            neurons = range(neurons[0], neurons[-1] + 1)
        return Population(self.name, neurons, self._labels)

    def __str__(self) -> str:
        if not isinstance(self.neurons, range):
            return f"{self.name}[[{' '.join(map(str, self.neurons))}]]"
        stride = "" if self.neurons.step == 1 else f":{self.neurons.step}"
        # The stop of a strided range may be past the population's end.
        stop = self.neurons[-1] + 1 if self.neurons else self.neurons.stop
        return f"{self.name}[{self.neurons.start}:{stop}{stride}]"

    def label(self, key: str) -> NDArray[Any]:
        """Of each of these cells. Their ids are the label "id"."""
        if key not in self._labels:
            raise InputError(f"{self.name} has no label {key!r}: it has {', '.join(self._labels) or 'none'}")
        return np.take(self._labels[key], np.asarray(self.neurons, int))

    def where(self, **wanted: ArrayLike) -> "Population":
        """The cells that have, for each label, that value or one of those."""
        mask = np.ones(len(self), bool)
        for key, values in wanted.items():
            # As Python's objects, since NumPy compares signed with unsigned ids as floats.
            given = np.ravel(np.asarray(values, object)).tolist()
            present, accepted = self.label(key).tolist(), set(given)
            if missing := accepted.difference(present):
                raise InputError(f"no cell of {self.name} has the {key} {min(missing, key=given.index)!r}")
            mask &= [each in accepted for each in present]
        return self[mask]

    def index_of(self, ids: ArrayLike) -> NDArray[np.int64]:
        """Where those ids are among these cells, in the order given, as listed() needs them."""
        places = {each: place for place, each in enumerate(self.label("id").tolist())}
        given = np.asarray(ids, object)
        try:
            return np.array([places[each] for each in given.ravel().tolist()], np.int64).reshape(given.shape)
        except KeyError as error:
            raise InputError(f"no cell of {self.name} has the id {error.args[0]!r}") from None
