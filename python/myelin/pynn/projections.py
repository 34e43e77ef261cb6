"""Projections: a native rule where one means the same, and otherwise a list of synapses."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from copy import copy
from dataclasses import replace
from functools import partial
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import NDArray
from pyNN import errors
from pyNN.space import Space

from .. import rules
from ..model import Model, Plasticity
from . import simulator
from .attributes import Attributes
from .layout import bare_model
from .listing import SOURCE, TARGET, Columns, Listing, joined
from .models import StaticSynapse, has_equations
from .native import drawn_parameters, is_clipped, native_form
from .plasticity import SYNAPSE_TYPES, STDPMechanism, TsodyksMarkramSynapse, rule_of, shared_parameters
from .populations import Cells, FixedCells, Parameters, Population, parts_of, with_offsets
from .signs import Signs, default_receptor
from .simulator import Floats, Indices, hashed, state
from .synapse_values import exact_delay, rounded_delays
from .weight_changes import MOST_SYNAPSES, WeightChange, by_ends, weight_changes

_MOST_TIME_CONSTANTS = 256  # each takes a projection of the model


class Projection(Attributes):
    _simulator = simulator
    _static_synapse_class = StaticSynapse
    pre = FixedCells()
    post = FixedCells()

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
        if synapse_type is not None and not isinstance(synapse_type, SYNAPSE_TYPES):
            supported = ", ".join(each.__name__ for each in SYNAPSE_TYPES)
            raise NotImplementedError(
                f"{type(synapse_type).__name__} is not a synapse type of myelin.pynn, which has {supported}"
            )
        ends = (presynaptic_neurons, postsynaptic_neurons)
        if getattr(postsynaptic_neurons, "receptor_types", None) in ((), []):
            raise errors.ConnectionError(
                f"{postsynaptic_neurons.label} has spike sources, which take no input"
            )
        receptor = None if receptor_type == "default" else receptor_type
        kinds = getattr(postsynaptic_neurons, "receptor_types", ["excitatory"])
        default = default_receptor(kinds, 1)
        super().__init__(
            *ends, connector, copy(synapse_type), source, receptor or default, space or Space(), label
        )
        if source is not None or connector.location_selector is not None:
            raise NotImplementedError("source and location_selector are not supported: cells are points")
        for part in parts_of(self.pre) + parts_of(self.post):
            part.refuse_if_stale()
        is_composed = any(part.whole.cell == "PointNeuron" for part in parts_of(self.post))
        if isinstance(synapse_type, TsodyksMarkramSynapse) and is_composed:
            raise NotImplementedError("a TsodyksMarkramSynapse onto a PointNeuron is not supported")
        self.signs = Signs(receptor, self.post, connector.safe, is_composed)
        self.drawn, self._drawn_seed = drawn_parameters(self.synapse_type)
        self.shared = shared_parameters(self.synapse_type, self.drawn)
        self._indices: list[int] = []  # in the latest model, one for each of _parts(), then any more
        self._learnt: tuple[tuple[int, float], Floats] | None = None  # a trial and time, and its weights
        self._last_moment: tuple[int, float] | None = None  # of its network, once there is another
        self._engine_order: Indices | None = None
        self._engine_rows: dict[int, Indices] = {}  # by index in the model, once a weight has been set
        self._later_weights: Floats | None = None  # static ones, if they have been set since 0 ms
        self.weight_changes: list[WeightChange] = []  # since the last run()
        self._run_weights: Floats = np.empty(0)  # from which those start
        self.settled = False  # whether its synapses have been read or run
        self._may_have_moved = False
        self._size: int | None = None
        self._columns: Columns | None = None
        # A rule's seeds are taken by its pairs and weights. A list has one to spare.
        self.native = None if self.drawn else native_form(self)
        if self.native is None:
            self._listing = Listing(self, sum(len(each) for each in state.all(Projection) if not each.native))
            self._columns = self._listing.run(connector)
            del self._listing
        if self.signs.is_open and self.signs.seen == {-1}:
            self.receptor_type = self.signs.receptors[-1]
        self.signs.may_mix = True
        if connector.callback:
            connector.callback(1.0)
        state.all(Projection).append(self)
        state.least_delays.append(self._least_delay)
        state.before_module_changes.append(self._hold_synapses)

    def __len__(self) -> int:
        if self._size is None:
            self._size = self._count()
        return self._size

    def columns(self) -> Columns:
        if self._columns is None:
            self._columns = self._draw()
            self.settled = True
        return self._columns

    def plasticity(self) -> Plasticity | None:
        rule = rule_of(self.synapse_type, self.shared, self.signs.in_model)
        return rule and {**rule, **self.drawn}

    def weights_now(self) -> Floats:
        if not self._is_learning():
            return self.columns()["weight"] if self._later_weights is None else self._later_weights
        now = self._moment()
        if self._learnt is None or self._learnt[0] != now:
            self.refuse_if_stale()
            self._learnt = (now, self._read_weights())
        return self._learnt[1]

    def shared_weight(self) -> float | None:
        """The model's for all synapses now, if they began with one number and still agree."""
        assert self.native and not isinstance(self.native.weight, dict)
        if (weights := self._later_weights) is None:
            return self.native.weight
        return None if np.ptp(weights) else float(self.signs.in_model * weights[0])

    def note_reset(self) -> None:
        """Static weights stay as they were last set. Those that learn go back."""
        self.weight_changes = []
        weights, self._later_weights = self._later_weights, None
        if weights is not None:
            self.change("weight", slice(None), weights)

    def note_end_of_network(self) -> None:
        self._last_moment = self._moment()

    def _moment(self) -> tuple[int, float]:
        return self._last_moment or (state.segment_counter, state.t)

    def _is_learning(self) -> bool:
        return self._moment()[1] > 0 and isinstance(self.synapse_type, STDPMechanism)

    def _read_weights(self) -> Floats:
        if state.t % 1:
            raise NotImplementedError(f"learnt weights can be read at whole ms, and not at {state.t} ms")
        order = self._places()
        weights = np.empty(len(order))
        weights[order] = self._engine_weights(int(state.t))
        return self.signs.in_model * weights + 0.0

    def _set_running_weights(self, which: int | slice, values: Any) -> None:
        before = self.weights_now()
        weights = before.copy()
        weights[which] = values
        if np.array_equal(weights, before):
            return
        if isinstance(self.synapse_type, TsodyksMarkramSynapse):
            state.refuse_once_running("changing the weight of a TsodyksMarkramSynapse")
        if len(weights) > MOST_SYNAPSES:
            state.refuse_once_running(f"changing weights in a projection of over {MOST_SYNAPSES} synapses")
        if not self.weight_changes:
            self._run_weights = before
        differs = weights != self._run_weights
        if differs.sum() + self._changes_beside() > MOST_SYNAPSES:
            state.refuse_once_running(f"changing over {MOST_SYNAPSES} weights onto one module at once")
        changed = np.where(differs, self.signs.in_model * weights, np.nan)
        least, most = np.clip(self._bounds(), -1e9, 1e9)
        if np.any((changed < least) | (changed > most)):
            low, high = sorted(self.signs.in_model * each + 0.0 for each in (least, most))
            raise errors.ConnectionError(f"the weights of {self.label} must be from {low:g} to {high:g}")
        if self._names_receptors() and np.any(
            changed * self._main_sign() * np.where(self._strays(), -1, 1) < 0
        ):
            state.refuse_once_running("moving a synapse to the other receptor of a cell of equations")
        in_order = changed[self._places()]
        rows = {each: self._rows_of(each) for each in self._indices}
        self.weight_changes = list(weight_changes(rows, in_order))
        if self._is_learning():
            self._learnt = (self._moment(), weights)
        else:
            self._later_weights = weights

    def _changes_beside(self) -> int:
        """The most weights of other projections that wait for the next run() in a module of its targets."""
        waiting: Counter[str] = Counter()
        for other in state.all(Projection):
            if other.weight_changes and other is not self:
                count = sum(len(change.rows) for change in other.weight_changes)
                waiting.update({part.whole.module: count for part in parts_of(other.post)})
        return max(waiting[part.whole.module] for part in parts_of(self.post))

    def _rows_of(self, index: int) -> Indices:
        if index not in self._engine_rows:
            self._engine_rows[index] = by_ends(state.synapses_at(index, 0))
        return self._engine_rows[index]

    def _engine_weights(self, time: int) -> Floats:
        """By projection of the model, source, target and delay."""
        weights = []
        for each in self._indices:
            listed = self._weights_of(state.synapses_at(each, time))
            weights.append(listed if self._is_learning() else listed[self._rows_of(each)])
        return np.concatenate(weights)

    def _places(self) -> Indices:
        if self._engine_order is None:
            self._engine_order = self._find_engine_order()
        return self._engine_order

    def _find_engine_order(self) -> Indices:
        """For each synapse in the order of _engine_weights(), its place in the columns."""
        columns = self.columns()
        keys: list[Any] = [columns["delay"]]
        part: Any = 0
        for name, cells in ((SOURCE, self.pre), (TARGET, self.post)):
            parts = parts_of(cells)
            keys.insert(1, np.concatenate([each.indices for each in parts])[columns[name]])
            part_of_cell = np.repeat(np.arange(len(parts)), [each.size for each in parts])
            part = part * len(parts) + part_of_cell[columns[name]]
        keys += [part, self._strays()]
        order = np.lexsort(keys)
        differs = np.any([np.diff(key[order], prepend=-1) != 0 for key in keys], axis=0)
        if differs.all():
            return order
        # Synapses with the same cells and delay come in any order, but their first weights tell them apart.
        alike = np.cumsum(differs)
        ours, engines = self.signs.in_model * columns["weight"][order], self._engine_weights(0)
        order[np.lexsort((engines, alike))] = order[np.lexsort((ours, alike))]
        return order

    def refuse_if_stale(self) -> None:
        if self not in state.all(Projection):
            raise ValueError(f"{self.label} was made before the last setup(), and is not in this network")

    def _least_delay(self) -> float | None:
        if self.native is None:
            return float(self.columns()["delay"].min()) if len(self) else None
        delay = self.native.delay
        if not isinstance(delay, dict):
            return delay
        return float(delay["uniform"][0] if "uniform" in delay else rounded_delays(delay["min"]))

    def change(self, name: str, which: int | slice, values: Any) -> None:
        if name == "weight" and state.now > 0:
            self._set_running_weights(which, values)
            return
        is_uniform = which == slice(None) and np.size(values) > 0 and np.ptp(values) == 0
        # A drawn delay decides where a synapse is kept, and with that its other draws.
        if self.native and is_uniform and (name == "weight" or not self.native.is_random()):
            value = float(np.ravel(values)[0])
            if name == "weight":
                native = replace(self.native, weight=self.signs.in_model * value)
            else:
                native = replace(self.native, delay=exact_delay(value))
            if native != self.native:
                state.refuse_once_running(f"changing a synapse's {name}")
            self.native = native
            if self._columns is not None:
                self._columns[name][:] = value
        elif np.any(self.columns()[name][which] != values):
            state.refuse_once_running(f"changing a synapse's {name}")
            self.columns()[name][which] = values
            self.native = None

    def change_shared(self, shared: dict[str, float]) -> None:
        """The engine clips and rounds the weights that it draws by these parameters."""
        self._list_if_moved()
        rule = rule_of(self.synapse_type, shared, 1)
        if self.native and (is_clipped(self.native.weight, rule) or self._passes_bounds_of(rule)):
            self.columns()
            self.native = None
        elif self.native and isinstance(self.native.weight, dict):
            self._columns = None
        self.shared = shared

    def _passes_bounds_of(self, rule: Mapping[str, Any] | None) -> bool:
        """The engine could then no longer draw the weights, which the script may be about to replace."""
        if not rule or "w_max" not in rule:
            return False
        sizes = np.abs(self.columns()["weight"])
        return bool(np.any(sizes < abs(rule["w_min"])) or np.any(sizes > abs(rule["w_max"])))

    def _list_if_moved(self) -> None:
        if self.native and self._may_have_moved:
            drawn = self._draw()
            if not all(np.array_equal(drawn[name], column) for name, column in self.columns().items()):
                self.native = None
        self._may_have_moved = False

    def add_to(self, model: Model, parameters: dict[Population, Parameters]) -> list[Callable[[], None]]:
        """As many projections for a rule as for a list. Returns calls that add any more that it needs."""
        self._list_if_moved()
        self._engine_order, self._engine_rows = None, {}
        time_constants = self._time_constants(parameters)
        if self.native and time_constants is None:
            self._indices = self._add_rule(model)
            return []
        columns = self.columns()
        more: list[Callable[[], None]] = []
        main, strays = self._main_sign(), self._strays()
        self._indices = []
        for (first_source, source), (first_target, target) in self._parts():
            sources, targets = columns[SOURCE] - first_source, columns[TARGET] - first_target
            inside = (sources >= 0) & (sources < source.size) & (targets >= 0) & (targets < target.size)
            calls: list[Callable[[], int]] = []
            groups = [
                (main, *each) for each in self._by_rule(np.flatnonzero(inside & ~strays), time_constants)
            ]
            if len(others := np.flatnonzero(inside & strays)):
                groups += [(-main, *each) for each in self._by_rule(others, time_constants)]
            for sign, rows, plasticity in groups:
                synapses = rules.listed(
                    source.indices[sources[rows]],
                    target.indices[targets[rows]],
                    self.signs.in_model * columns["weight"][rows],
                    columns["delay"][rows],
                )
                ends = (source.whole.group, target.whole.group)
                seed = self._drawn_seed
                calls.append(
                    partial(
                        model.project,
                        *ends,
                        synapses,
                        plasticity=plasticity,
                        receptor=self.receptor_of(target, sign),
                        weight_seed=None if seed is None else hashed(seed, len(self._indices), len(calls)),
                    )
                )
            self._add(calls[0])
            more += [partial(self._add, call) for call in calls[1:]]
        return more

    def _add(self, project: Callable[[], int]) -> None:
        self._indices.append(project())

    def _time_constants(self, parameters: dict[Population, Parameters]) -> Floats | None:
        """The tau_psc of each synapse, unless the model file finds one for all by itself."""
        if not isinstance(self.synapse_type, TsodyksMarkramSynapse):
            return None
        inhibits, parts = self._inhibits(), parts_of(self.post)
        wholes = {
            name: [parameters[part.whole].get(name, np.zeros(part.whole.size)) for part in parts]
            for name, uses in (("tau_syn_E", ~inhibits), ("tau_syn_I", inhibits))
            if uses.any()
        }
        are_built_in = not self._reaches_equations()
        if are_built_in and all(np.ptp(each) == 0 for values in wholes.values() for each in values):
            return None
        of_targets = np.zeros((2, self.post.size))
        for name, values in wholes.items():
            row = of_targets[int(name == "tau_syn_I")]
            row[:] = np.concatenate([each[part.indices] for each, part in zip(values, parts)])
            if len(np.unique(row)) > _MOST_TIME_CONSTANTS:
                raise NotImplementedError(
                    f"the targets of a TsodyksMarkramSynapse may have {_MOST_TIME_CONSTANTS} values of {name}"
                )
        return np.asarray(of_targets[inhibits.astype(int), self.columns()[TARGET]])

    def _inhibits(self) -> NDArray[np.bool_]:
        """For each synapse, or once for all. The sign decides, whatever the receptor type began as."""
        if self.native:
            return np.array([self._native_sign() < 0])
        weights = self.signs.in_model * self.columns()["weight"]
        return np.array(weights < 0 if np.any(weights > 0) else [np.any(weights < 0)])

    def _by_rule(
        self, rows: Indices, time_constants: Floats | None
    ) -> list[tuple[Indices, Plasticity | None]]:
        """Those synapses in one or more groups, each of which can be a projection of the model."""
        plasticity = self.plasticity()
        if plasticity is None or time_constants is None or not len(rows):
            return [(rows, plasticity if len(rows) or time_constants is None else None)]
        values = time_constants[rows]
        return [(rows[values == value], {**plasticity, "tau_psc": value}) for value in np.unique(values)]

    def receptor_of(self, target: Cells, sign: int = 0) -> dict[str, float] | None:
        """For the model's weights of that sign, or else of the main one."""
        return self.signs.factors(sign or self._main_sign()) if has_equations(target.celltype) else None

    def _native_sign(self) -> int:
        weight = self.native.weight if self.native else 0
        numbers = next(iter(weight.values())) if isinstance(weight, dict) else [weight]
        return int(np.sign(next(filter(None, numbers), 0)))

    def _main_sign(self) -> int:
        """In the model: that of all its weights if a rule says so, or else that of its receptor type."""
        ruled = int(np.sign(self.signs.in_model * self.shared.get("w_max", 0))) or self._native_sign()
        return ruled or (1 if self.receptor_type == self.signs.receptors[1] else -1)

    def _names_receptors(self) -> bool:
        """Whether each sign needs a projection of the model to itself."""
        return self.signs.picks and self._reaches_equations()

    def _strays(self) -> NDArray[np.bool_]:
        """For each synapse, whether it is apart from the others in the model, for its sign."""
        opposed = self._main_sign() * self.signs.in_model * self.columns()["weight"] < 0
        return np.asarray(opposed & self._names_receptors())

    def _reaches_equations(self) -> bool:
        return any(has_equations(part.celltype) for part in parts_of(self.post))

    def add_placeholders(self, model: Model) -> None:
        """Keeps the indices of later projections, which decide the draws of those without a seed."""
        for (_, source), (_, target) in self._parts():
            model.project(
                source.whole.group,
                target.whole.group,
                rules.fixed_total(0),
                weight=0,
                delay=255,
                receptor=self.receptor_of(target),
            )

    def _parts(self) -> Iterator[tuple[tuple[int, Cells], tuple[int, Cells]]]:
        """Each source part with each target part, and their offsets: one projection of the model each."""
        return product(with_offsets(self.pre), with_offsets(self.post))

    def _add_rule(self, model: Model) -> list[int]:
        """Returns its projections' indices."""
        native = self.native
        assert native
        plasticity = self.plasticity()
        if isinstance(self.synapse_type, TsodyksMarkramSynapse) and plasticity and self._reaches_equations():
            # The loader needs one. This rule only draws the pairs, which a run gets as a list.
            plasticity = {**plasticity, "tau_psc": 1}
        return [
            model.project(
                source.group,
                target.group,
                native.rule,
                weight=self._exact_at_bounds(native.weight),
                delay=native.delay,
                receptor=self.receptor_of(target),
                plasticity=plasticity,
                seed=None if native.seed is None else hashed(native.seed, part),
                weight_seed=None if native.weight_seed is None else hashed(native.weight_seed, part),
            )
            for part, ((_, source), (_, target)) in enumerate(self._parts())
        ]

    def _bounds(self) -> list[float]:
        """Of the model's weights, ascending."""
        if "w_max" not in self.shared:
            return [-np.inf, np.inf]
        return sorted(self.signs.in_model * self.shared[name] for name in ("w_min", "w_max"))

    def _exact_at_bounds(self, weight: rules.Number) -> rules.Number:
        """A weight that was kept in single precision may lie just past its bound."""
        if isinstance(weight, dict):
            return weight
        return next((bound for bound in self._bounds() if np.float32(bound) == np.float32(weight)), weight)

    def _weights_of(self, synapses: rules.Synapses) -> Floats:
        """The engine's, which single precision may have put just past a bound."""
        least, most = self._bounds()
        return np.clip(np.asarray(synapses.weight, np.float64), least, most)

    def _count(self) -> int:
        if self.native and (count := self.native.count(*self.shape)) is not None:
            return count
        self.settled = True  # another layout would draw another number
        if self._columns:
            return len(self._columns[SOURCE])
        model, indices = self._in_bare_model()
        return sum(map(model._count_synapses, indices))

    def _in_bare_model(self) -> tuple[Model, list[int]]:
        self.refuse_if_stale()
        model, projections = bare_model(), state.all(Projection)
        for earlier in projections[: projections.index(self)]:
            earlier.add_placeholders(model)
        return model, self._add_rule(model)

    def _draw(self) -> Columns:
        assert self.native
        model, indices = self._in_bare_model()
        batches = []
        for index, ((first_source, _), (first_target, _)) in zip(indices, self._parts()):
            drawn = model.synapses(index)
            weight = self._weights_of(drawn) if isinstance(self.native.weight, dict) else self.native.weight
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
