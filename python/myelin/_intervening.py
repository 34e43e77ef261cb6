"""The interventions that a connection and a trial both take."""

import operator
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from typing import Any, Generic, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import _arrays, _core
from ._core import InputError
from ._weights import SynapseKeys
from .model import Group
from .records import RunInfo
from .rules import Synapses

Answer = TypeVar("Answer")


class Intervening(ABC, Generic[Answer]):
    info: RunInfo
    _keys: dict[int, SynapseKeys]  # by projection

    def set(
        self,
        group: Group | None = None,
        tick: float | None = None,
        more: Mapping[str, Any] | None = None,
        /,
        *,
        neurons: ArrayLike | None = None,
        **params: Any,
    ) -> Answer:
        """Changes parameters, variables or `spike_ticks`, from `tick` plus the module's delay on.

        Each is a number, or has one for each neuron. `neurons` picks some by their indices in the group,
        so a parameter of that name goes in the dictionary `more`.
        A fraction of `tick` names a step within it.
        """
        # A cell may have parameters of these names, so they are the arguments only where those are missing.
        group = params.pop("group", None) if group is None else group
        tick = params.pop("tick", None) if tick is None else tick
        if group is None or tick is None or not isinstance(more, Mapping | None):
            raise InputError("set() takes a group, a tick, and then values by keyword or in a dictionary")
        params = {**(more or {}), **params}
        spike_ticks = _arrays.spike_ticks(params.pop("spike_ticks", []))
        values = {name: _arrays.parameter(name, value) for name, value in params.items()}
        link = self._for_interventions()
        return self._answer(
            link.set(str(group), _arrays.indices(neurons), _arrays.time(tick), values, spike_ticks)
        )

    def _set_course(
        self,
        group: Group,
        tick: float,
        name: str,
        later: list[int],
        values: NDArray[np.float64],
        neurons: ArrayLike | None,
    ) -> Answer:
        """As set(), with a row of values for `tick`, and one for each of so many steps `later`."""
        link = self._for_interventions()
        return self._answer(link.set_course(str(group), _arrays.indices(neurons), tick, name, later, values))

    def silence(
        self, group: Group, tick: int, until: int | None = None, *, neurons: ArrayLike | None = None
    ) -> Answer:
        """A lesion: the cells fire no spikes from `tick` to `until`, each plus the module's delay.

        With `until` equal to `tick`, it ends their lesions instead.
        """
        end = None if until is None else _arrays.tick(until)
        link = self._for_interventions()
        return self._answer(link.silence(str(group), _arrays.indices(neurons), _arrays.tick(tick), end))

    def set_projection(
        self,
        index: int,
        tick: float,
        *,
        learning: bool | None = None,
        scale: float | None = None,
        weights: ArrayLike | None = None,
        synapses: ArrayLike | None = None,
    ) -> Answer:
        """Changes a projection for the spikes that arrive from `tick` plus its target module's delay on.

        `learning` stops or restarts its rule, and `scale` multiplies its present weights. `weights` is a
        number, or has one for each row of synapses(), or for each row that `synapses` picks by index.
        """
        index, tick = self._projection(index), _arrays.time(tick)
        if learning not in (None, False, True):
            raise InputError(f"learning is True or False, not {learning!r}")
        if scale is not None and len(_arrays.parameter("scale", scale)) != 1:
            raise InputError("scale is one number for the whole projection: give weights for single synapses")
        values = _arrays.parameter("weights", [] if weights is None else weights)
        chosen, keys = _arrays.indices(synapses, "synapses", "projection"), np.empty(0, np.uint64)
        if weights is None and chosen is not None:
            raise InputError("synapses goes with weights: learning and scale are for the whole projection")
        link = self._for_interventions()
        if weights is not None and (len(values) != 1 or chosen is not None):
            if index not in self._keys:
                self._keys[index] = SynapseKeys(self._first_synapses(index))
            values, keys = self._keys[index].name(values, chosen)
        return self._answer(link.set_projection(index, tick, learning, scale, values, keys))

    def reset(
        self, tick: int, keep: str | Iterable[str] | None = "weights", seed: int | None = None
    ) -> Answer:
        """Puts the whole model back as it began, at `tick` plus the delay that its `resets` declare.

        `keep` names what stays: "weights", and variables of cells. With a `seed`, the noise from there on is
        that of a trial with this seed. Without one it goes on.
        """
        kept = [keep] if isinstance(keep, str) or not isinstance(keep, Iterable | None) else list(keep or ())
        if not all(isinstance(name, str) for name in kept):
            raise InputError(f'keep is "weights", a variable of cells, a list of those or None, not {keep!r}')
        seed = None if seed is None else _arrays.seed(seed)
        return self._answer(self._for_interventions().reset(_arrays.tick(tick), set(kept), seed))

    def _projection(self, index: int) -> int:
        count = len(self.info.projections)
        if not -count <= operator.index(index) < count:
            raise InputError(f"there is no projection {index}: the model has {count}")
        return int(index) % count

    @abstractmethod
    def _for_interventions(self) -> _core.Connection | _core.Trial: ...

    @abstractmethod
    def _answer(self, receipt: Any, /) -> Answer: ...

    @abstractmethod
    def _first_synapses(self, projection: int) -> Synapses: ...
