"""Which generator decides what in `myelin.pynn`."""

import myelin.pynn as sim
import numpy as np
import pytest
from pyNN import mock
from pynn_helpers import (
    cells_of,
    fresh_network,  # noqa: F401
    model_tables,
    pairs,
    random_network,
    synapses,
)


@pytest.mark.parametrize(
    ("name", "parameters", "native"),
    [
        ("lognormal", (-1, 0.4), True),
        ("normal", (1, 0.1), True),
        ("normal_clipped_to_boundary", (0.5, 1, 0, np.inf), True),
        ("normal_clipped", (0.5, 1, 0, np.inf), False),
        ("gamma", (2, 0.5), False),
    ],
)
def test_weights_are_distributed_as_pynn_draws_them(name, parameters, native):
    distribution = sim.RandomDistribution(name, parameters, rng=sim.NumpyRNG(5))
    cells = sim.Population(300, sim.IF_curr_exp())
    projection = sim.Projection(
        cells,
        cells,
        sim.AllToAllConnector(),
        sim.StaticSynapse(weight=distribution),
        receptor_type="excitatory",
    )
    assert (projection.native is not None) == native
    weights, expected = projection.get("weight", "list", with_address=False), distribution.next(90_000)
    quantiles = [0.1, 0.5, 0.9]
    np.testing.assert_allclose(
        np.quantile(weights, quantiles), np.quantile(expected, quantiles), atol=0.04 * expected.std()
    )


def test_synapses_that_were_read_stay_when_the_module_grows():
    _, projection = random_network()
    before = projection.get("weight", "list")
    sim.Population(40_000, sim.IF_curr_exp())
    simulated = sim.to_model().synapses(0)
    np.testing.assert_allclose(
        sorted(zip(simulated.source, simulated.target, simulated.weight)), sorted(before), rtol=1e-5
    )


def test_the_generators_seed_decides_the_network():
    weights = [random_network(seed)[1].get("weight", "list") for seed in (1, 2, 1)]
    assert weights[0] == weights[2] != weights[1]


RULES = {
    "probability": lambda rng: sim.FixedProbabilityConnector(0.3, rng=rng),
    "in-degree": lambda rng: sim.FixedNumberPreConnector(3, with_replacement=True, rng=rng),
    "out-degree": lambda rng: sim.FixedNumberPostConnector(3, with_replacement=True, rng=rng),
    "total": lambda rng: sim.FixedTotalNumberConnector(30, rng=rng),
    "listed probability": lambda rng: sim.FixedProbabilityConnector(0.3, False, rng=rng),
    "listed in-degree": lambda rng: sim.FixedNumberPreConnector(3, rng=rng),
    "listed total": lambda rng: sim.FixedTotalNumberConnector(30, with_replacement=False, rng=rng),
}


def uniform(rng=None):
    return sim.RandomDistribution("uniform", (1, 2), rng=rng)


def trial(rule, rng, weight=1.0, others=0, **options):
    sim.setup(timestep=1.0, **options)
    cells = cells_of(12)
    for seed in range(others):
        sim.Projection(cells, cells, RULES[rule](sim.NumpyRNG(100 + seed)))
    projection = sim.Projection(cells, cells, RULES[rule](rng), sim.StaticSynapse(weight=weight))
    assert (projection.native is None) == ("listed" in rule) or weight != 1.0
    return projection


@pytest.mark.parametrize("rule", RULES)
def test_a_generators_state_decides_the_synapses_and_nothing_else_does(rule):
    first = pairs(trial(rule, shared := sim.NumpyRNG(4)))
    assert pairs(trial(rule, shared)) != first
    assert pairs(trial(rule, sim.NumpyRNG(4), others=2, rng_seed=9)) == first
    assert pairs(trial(rule, sim.NumpyRNG())) != pairs(trial(rule, sim.NumpyRNG()))
    assert pairs(trial(rule, sim.NativeRNG(4))) == pairs(trial(rule, sim.NativeRNG(4)))
    assert pairs(trial(rule, sim.NativeRNG(), rng_seed=1)) != pairs(trial(rule, sim.NativeRNG(), rng_seed=2))


@pytest.mark.parametrize("rule", RULES)
def test_unseeded_weights_are_new_on_the_same_pairs(rule):
    results = []
    for _ in range(2):
        projection = trial(rule, sim.NumpyRNG(4), uniform())
        assert bool(projection.native) == (rule in ("probability", "in-degree"))
        results.append((pairs(projection), synapses(projection)))
    assert results[0][0] == results[1][0] and results[0][1] != results[1][1]


def test_each_use_of_a_distribution_draws_new_numbers():
    drawn = uniform(sim.NumpyRNG(1))
    celltype = sim.IF_curr_exp(cm=drawn, tau_m=drawn)
    left, right = sim.Population(4, celltype), sim.Population(4, celltype)
    values = [*left.get(["cm", "tau_m"]), *right.get(["cm", "tau_m"])]
    np.testing.assert_array_equal(np.sort(values, None), np.sort(uniform(sim.NumpyRNG(1)).next(16)))
    (left + right).set(cm=drawn)
    values += [left.get("cm"), right.get("cm")]
    rows = sim.FromListConnector([(0, target) for target in range(4)])
    for connector in (rows, rows, sim.FixedNumberPreConnector(1)):
        projection = sim.Projection(left, right, connector, sim.StaticSynapse(weight=drawn))
        values.append(projection.get("weight", "list", with_address=False))
        projection.set(weight=drawn)
        values.append(projection.get("weight", "list", with_address=False))
    assert len(np.unique(values)) == np.size(values) == 48


@pytest.mark.parametrize(
    "connector",
    [
        lambda rng: sim.FixedProbabilityConnector(0.3, False, rng=rng),
        lambda rng: sim.DistanceDependentProbabilityConnector("exp(-d / 3)", rng=rng),
        lambda rng: sim.FixedNumberPreConnector(15, False, rng=rng),
        lambda rng: sim.FixedNumberPostConnector(4, False, rng=rng),
    ],
)
def test_a_listed_rule_has_pynns_own_numbers(connector):
    results = []
    for backend in (mock, sim):
        backend.setup(timestep=1.0)
        cells = backend.Population(12, backend.IF_curr_exp())
        synapse = backend.StaticSynapse(weight=uniform(sim.NumpyRNG(2)), delay=1)
        projection = backend.Projection(cells, cells, connector(sim.NumpyRNG(1)), synapse)
        results.append(projection.get("weight", "array"))
    np.testing.assert_allclose(*results)


@pytest.mark.parametrize("rule", list(RULES)[:4])
def test_looking_at_a_native_projection_changes_nothing(rule):
    unseen = trial(rule, rng := sim.NumpyRNG(4), uniform(rng))
    cells_of(50)
    expected = synapses(unseen)
    projection = trial(rule, rng := sim.NumpyRNG(4), uniform(rng))
    assert projection.size() == len(expected)
    projection.set(weight=projection.get("weight", "list", with_address=False))
    projection.set(delay=projection.get("delay", "array"))
    cells_of(50)
    assert "file" not in model_tables()["projection"][0]["connect"]
    assert synapses(projection) == expected
    projection.set(weight=0.5)
    simulated = sim.to_model().synapses(0)
    assert projection.native and set(simulated.weight) == {0.5}
    assert sorted(zip(simulated.source, simulated.target)) == pairs(projection)


def test_a_poisson_drive_stays_one_when_it_is_read_or_set():
    noise = sim.Population(5, sim.SpikeSourcePoisson(rate=5000))
    projection = sim.Projection(noise, cells_of(5), sim.OneToOneConnector())
    assert len(synapses(projection)) == 5
    projection.set(weight=[0.25] * 5, delay=3)
    cells_of(40_000)
    (stimulus,) = model_tables()["stimulus"]
    assert (stimulus["poisson"], stimulus["start"]) == ({"rate": 5000, "weight": 0.25}, 3)
