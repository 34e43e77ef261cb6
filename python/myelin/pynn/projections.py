"""Projections: a native rule where one means the same, and otherwise a list of synapses."""

from collections.abc import Iterator
from dataclasses import replace
from itertools import product
from typing import Any

import numpy as np
from pyNN import errors
from pyNN.space import Space

from .. import rules
from ..model import Model
from . import simulator
from .attributes import Attributes
from .layout import bare_model
from .listing import SOURCE, TARGET, Columns, Listing, joined
from .models import StaticSynapse
from .native import native_form
from .populations import Cells, parts_of, with_offsets
from .simulator import hashed, state
from .synapse_values import Signs


class Projection(Attributes):
    _simulator = simulator
    _static_synapse_class = StaticSynapse

    def __init__(
        self,
        presynaptic_neurons: Any,
        postsynaptic_neurons: Any,
        connector: Any,
        synapse_type: Any = None,
        source: str | None = None,
        receptor_type: str | None = None,
        space: Any = None,
        label: str | None = None,
    ) -> None:
        state.refuse_once_running("creating a Projection")
        if not isinstance(synapse_type, StaticSynapse | None):
            raise NotImplementedError(
                f"{type(synapse_type).__name__} is not the StaticSynapse of myelin.pynn"
            )
        ends = (presynaptic_neurons, postsynaptic_neurons)
        if getattr(postsynaptic_neurons, "receptor_types", None) in ((), []):
            raise errors.ConnectionError(
                f"{postsynaptic_neurons.label} has spike sources, which take no input"
            )
        receptor = None if receptor_type == "default" else receptor_type
        super().__init__(
            *ends, connector, synapse_type, source, receptor or "excitatory", space or Space(), label
        )
        if source is not None or connector.location_selector is not None:
            raise NotImplementedError("source and location_selector are not supported: cells are points")
        for part in parts_of(self.pre) + parts_of(self.post):
            part.refuse_if_stale()
        self.signs = Signs(receptor, self.post.conductance_based, connector.safe)
        self.settled = False  # whether its synapses have been read or run
        self._may_have_moved = False
        self._size: int | None = None
        self._columns: Columns | None = None
        self.native = native_form(self)
        if self.native is None:
            self._listing = Listing(self, sum(len(each) for each in state.all(Projection) if not each.native))
            self._columns = self._listing.run(connector)
            del self._listing
        if self.signs.is_open and self.signs.seen == {-1}:
            self.receptor_type = "inhibitory"
        self.signs.may_mix = True
        if connector.callback:
            connector.callback(1.0)
        state.all(Projection).append(self)
        state.least_delays.append(self._least_delay)
        state.before_module_changes.append(self._hold_synapses)

    def __len__(self) -> int:
        """No layout changes it, so asking settles nothing."""
        if self._size is None:
            self._size = self._count()
        return self._size

    def columns(self) -> Columns:
        if self._columns is None:
            self._columns = self._draw()
            self.settled = True
        return self._columns

    def _least_delay(self) -> float | None:
        if self.native is None:
            return float(self.columns()["delay"].min()) if len(self) else None
        delay = self.native.delay
        return delay["uniform"][0] if isinstance(delay, dict) else delay

    def change(self, name: str, which: int | slice, values: Any) -> None:
        is_uniform = which == slice(None) and np.size(values) > 0 and np.ptp(values) == 0
        # A drawn delay decides where a synapse is kept, and with that its other draws.
        if self.native and is_uniform and (name == "weight" or not self.native.is_random()):
            value = float(np.ravel(values)[0])
            if name == "weight":
                native = replace(self.native, weight=self.signs.in_model * value)
            else:
                native = replace(self.native, delay=int(value))
            if native != self.native:
                state.refuse_once_running(f"changing a synapse's {name}")
            self.native = native
            if self._columns is not None:
                self._columns[name][:] = value
        elif np.any(self.columns()[name][which] != values):
            state.refuse_once_running(f"changing a synapse's {name}")
            self.columns()[name][which] = values
            self.native = None

    def add_to(self, model: Model) -> None:
        """As many projections for a rule as for a list."""
        if self.native and self._may_have_moved:
            drawn = self._draw()
            if not all(np.array_equal(drawn[name], column) for name, column in self.columns().items()):
                self.native = None
        self._may_have_moved = False
        if self.native:
            self._add_rule(model)
            return
        columns = self.columns()
        for (first_source, source), (first_target, target) in self._parts():
            sources, targets = columns[SOURCE] - first_source, columns[TARGET] - first_target
            inside = (sources >= 0) & (sources < source.size) & (targets >= 0) & (targets < target.size)
            synapses = rules.listed(
                source.indices[sources[inside]],
                target.indices[targets[inside]],
                self.signs.in_model * columns["weight"][inside],
                columns["delay"][inside],
            )
            model.project(source.whole.group, target.whole.group, synapses)

    def add_placeholders(self, model: Model) -> None:
        """Keeps the indices of later projections, which decide the draws of those without a seed."""
        for (_, source), (_, target) in self._parts():
            model.project(source.whole.group, target.whole.group, rules.fixed_total(0), weight=0, delay=255)

    def _parts(self) -> Iterator[tuple[tuple[int, Cells], tuple[int, Cells]]]:
        """Each source part with each target part, and their offsets: one projection of the model each."""
        return product(with_offsets(self.pre), with_offsets(self.post))

    def _add_rule(self, model: Model) -> list[int]:
        """Returns its projections' indices."""
        native = self.native
        assert native
        return [
            model.project(
                source.group,
                target.group,
                native.rule,
                weight=native.weight,
                delay=native.delay,
                seed=None if native.seed is None else hashed(native.seed, part),
                weight_seed=None if native.weight_seed is None else hashed(native.weight_seed, part),
            )
            for part, ((_, source), (_, target)) in enumerate(self._parts())
        ]

    def _count(self) -> int:
        if self.native and (count := self.native.count(*self.shape)) is not None:
            return count
        return len((self._columns or self._draw())[SOURCE])

    def _draw(self) -> Columns:
        assert self.native
        model, projections = bare_model(), state.all(Projection)
        if self not in projections:
            raise ValueError(f"{self.label} was made before the last setup(), and is not in this network")
        for earlier in projections[: projections.index(self)]:
            earlier.add_placeholders(model)
        batches = []
        for index, ((first_source, _), (first_target, _)) in zip(self._add_rule(model), self._parts()):
            drawn = model.synapses(index)
            weight = drawn.weight if isinstance(self.native.weight, dict) else np.float64(self.native.weight)
            batches.append(
                (
                    first_source + drawn.source,
                    first_target + drawn.target,
                    self.signs.in_model * weight,
                    drawn.delay,
                )
            )
        return joined(batches)

    def _hold_synapses(self, module: str) -> None:
        """In a large module, draws depend on its other populations. What was read or run must stay."""
        is_target = any(part.whole.module == module for part in parts_of(self.post))
        if self.settled and is_target and self.native and self.native.is_random():
            self.columns()
            self._may_have_moved = True

    def _convergent_connect(self, sources: Any, target: Any, *, weight: Any, delay: Any, **_: Any) -> None:
        """What a script's own connector calls."""
        self._listing.add(sources, target, weight, delay)
