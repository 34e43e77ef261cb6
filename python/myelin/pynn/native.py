"""Which connectors and distributions the engine can draw by itself, with the meaning that PyNN gives them."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from pyNN import connectors
from pyNN.random import RandomDistribution

from .. import rules
from ..model import Plasticity
from .generators import is_default, is_unseeded, seed_from
from .populations import Cells, parts_of
from .simulator import in_steps, state
from .synapse_values import LONGEST_DELAY, exact_delay

# Clipping or redrawing a normal distribution this far out touches fewer than one value in three million.
_FAR_SIGMAS = 5
# The engine clips what it draws to these.
_TSODYKS_LIMITS = {"U": (0, 1), "tau_rec": (0.1, 1e5), "tau_facil": (0, 1e5)}


@dataclass(frozen=True)
class Native:
    rule: rules.Rule
    weight: rules.Number  # with the model file's sign
    delay: rules.Number
    seed: int | None
    weight_seed: int | None

    def has_fixed_pairs(self) -> bool:
        return self.rule in (rules.one_to_one(), rules.all_to_all())

    def count(self, sources: int, targets: int) -> int | None:
        """Of synapses, unless only drawing them can tell."""
        if isinstance(self.rule, dict):
            ((name, number),) = self.rule.items()
            times = {"fixed_indegree": targets, "fixed_outdegree": sources, "fixed_total": 1}
            return int(number * times[name]) if name in times else None
        return sources if self.rule == rules.one_to_one() else sources * targets

    def is_random(self) -> bool:
        return not self.has_fixed_pairs() or isinstance(self.weight, dict) or isinstance(self.delay, dict)


def native_form(projection: Any) -> Native | None:
    """None if the synapses have to be listed."""
    connector, space = projection._connector, projection.synapse_type.parameter_space
    rule = _rule(connector, parts_of(projection.pre), parts_of(projection.post))
    weight, delay = _weight(space["weight"], projection), _delay(space["delay"])
    if rule is None or weight is None or delay is None:
        return None
    for_pairs, for_weights, for_delays = (
        [each.rng] if hasattr(each, "rng") else []
        for each in (connector, space["weight"].base_value, space["delay"].base_value)
    )
    # Some rules draw these together with the pairs.
    is_redrawn = "fixed_outdegree" in rule or "fixed_total" in rule
    with_pairs = for_weights + for_delays if is_redrawn else for_delays if "fixed_indegree" in rule else []
    wants_same_pairs = any(not is_default(rng) and not is_unseeded(rng) for rng in for_pairs)
    if wants_same_pairs and any(map(is_unseeded, with_pairs)):
        return None
    seed = seed_from(for_pairs + with_pairs)
    return Native(rule, weight, delay, seed, None if is_redrawn else seed_from(for_weights + for_delays))


def _rule(connector: Any, sources: list[Cells], targets: list[Cells]) -> Any:
    """The rule for each pair of a source part and a target part."""
    if not all(part.is_contiguous() for part in sources + targets):
        return None
    allowed = getattr(connector, "allow_self_connections", True)
    if allowed is not True and _overlap(sources, targets):
        return None
    one_source, one_target = len(sources) == 1, len(targets) == 1
    kind = type(connector).connect  # a subclass with its own may mean something else
    if kind is connectors.AllToAllConnector.connect:
        return rules.all_to_all()
    if kind is connectors.FixedProbabilityConnector.connect:
        return rules.probability(min(connector.p_connect, 1.0))
    if kind is connectors.OneToOneConnector.connect:
        return (
            rules.one_to_one() if one_source and one_target and len(sources[0]) == len(targets[0]) else None
        )
    if not isinstance(connector, connectors.FixedNumberConnector) or not isinstance(connector.n, int):
        return None
    if not connector.with_replacement:
        return None
    if kind is connectors.FixedNumberPreConnector.connect and one_source:
        return rules.fixed_indegree(connector.n)
    if kind is connectors.FixedNumberPostConnector.connect and one_target:
        return rules.fixed_outdegree(connector.n)
    if kind is connectors.FixedTotalNumberConnector.connect and one_source and one_target:
        return rules.fixed_total(connector.n)
    return None


def _overlap(sources: list[Cells], targets: list[Cells]) -> bool:
    return any(
        source.whole is target.whole and np.intersect1d(source.indices, target.indices).size
        for source in sources
        for target in targets
    )


def _constant(value: Any) -> float | None:
    if not isinstance(value.base_value, int | float | np.number) or value.operations:
        return None
    return float(value.base_value)


def _distribution(value: Any) -> tuple[str, dict[str, float]]:
    if isinstance(value.base_value, RandomDistribution) and not value.operations:
        return value.base_value.name, value.base_value.parameters
    return "", {}


def _weight(value: Any, projection: Any) -> rules.Number | None:
    """Also None for a wrong sign, which the listing will then report."""
    if (constant := _constant(value)) is not None:
        projection.signs.check(constant)
        return float(projection.signs.in_model * constant)
    for allowed in projection.signs.allowed:
        if (drawn := _drawn_weight(value, projection.signs.in_model, allowed)) is not None:
            projection.signs.check(allowed)
            return None if is_clipped(drawn, projection.plasticity()) else drawn
    return None


def is_clipped(weight: rules.Number, plasticity: Plasticity | None) -> bool:
    """Whether the engine would put drawn weights at a bound of STDP, where a list of them is refused."""
    if not isinstance(weight, dict) or "uniform" in weight or not plasticity or "w_max" not in plasticity:
        return False
    ((name, (mean, sd)),) = weight.items()
    size = abs(mean)
    near, far = max(size - _FAR_SIGMAS * sd, 0), size + _FAR_SIGMAS * sd
    if name == "lognormal":
        variance = math.log1p((sd / size) ** 2)
        near, far = (
            size * math.exp(side * _FAR_SIGMAS * math.sqrt(variance) - variance / 2) for side in (-1, 1)
        )
    return bool(near < abs(plasticity["w_min"]) or far > abs(plasticity["w_max"]))


def _drawn_weight(value: Any, sign: int, allowed: int) -> rules.Number | None:
    """If every weight has the `allowed` sign in PyNN."""
    name, given = _distribution(value)
    if name == "uniform" and min(allowed * given["low"], allowed * given["high"]) >= 0:
        return rules.uniform(*sorted([sign * given["low"], sign * given["high"]]))
    if name == "lognormal" and allowed == 1:
        mean = math.exp(given["mu"] + given["sigma"] ** 2 / 2)
        return rules.lognormal(sign * mean, mean * math.sqrt(math.expm1(given["sigma"] ** 2)))
    if name.startswith("normal") and allowed * given["mu"] > 0:
        mean, reach = abs(given["mu"]), _FAR_SIGMAS * given["sigma"]
        near, far = sorted([allowed * given.get("low", -math.inf), allowed * given.get("high", math.inf)])
        clipped_alike = name == "normal_clipped_to_boundary" and near == 0
        if (clipped_alike or mean - reach >= max(near, 0)) and mean + reach <= far:
            return rules.normal(sign * given["mu"], given["sigma"])
    return None


def _delay(value: Any) -> rules.Number | None:
    if (constant := _constant(value)) is not None:
        return exact_delay(constant)
    name, given = _distribution(value)
    if name == "uniform_int" and state.dt == 1:  # the engine draws from every step
        return rules.uniform(exact_delay(given["low"]), exact_delay(given["high"] - 1))
    if name in ("normal", "normal_clipped") and given["sigma"] > 0:
        mean, reach = given["mu"], _FAR_SIGMAS * given["sigma"]
        least = max(given.get("low", -math.inf), mean - reach)
        most = min(given.get("high", math.inf), mean + reach)
        if in_steps(least) >= 0.5 and least <= mean <= most <= LONGEST_DELAY:
            return rules.normal(mean, given["sigma"], min=least, max=most)
    return None


def drawn_parameters(synapse_type: Any) -> tuple[dict[str, rules.Number], int | None]:
    """Those of a TsodyksMarkramSynapse that the engine draws for each synapse, and their seed."""
    values = {
        name: value
        for name, value in synapse_type.parameter_space.items()
        if name in _TSODYKS_LIMITS and _distribution(value)[0]
    }
    drawn = {name: _drawn_parameter(name, value) for name, value in values.items()}
    return drawn, seed_from([value.base_value.rng for value in values.values()])


def _drawn_parameter(parameter: str, value: Any) -> rules.Number:
    (name, given), (least, most) = _distribution(value), _TSODYKS_LIMITS[parameter]
    low, high = given.get("low", -math.inf), given.get("high", math.inf)
    if name == "uniform" and least <= low and high <= most:
        return rules.uniform(low, high)
    if name.startswith("normal"):
        mean, reach, clips = given["mu"], _FAR_SIGMAS * given["sigma"], name == "normal_clipped_to_boundary"
        alike_below = (clips and low == least) or mean - reach >= max(low, least)
        alike_above = (clips and high == most) or mean + reach <= min(high, most)
        if alike_below and alike_above:
            return rules.normal(mean, given["sigma"])
    raise NotImplementedError(
        f"a drawn {parameter} must be uniform or normal within {least:g} to {most:g}, "
        "or normal_clipped_to_boundary at just those ends"
    )
