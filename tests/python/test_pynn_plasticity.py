"""STDPMechanism and TsodyksMarkramSynapse."""

import subprocess
import sys
import warnings
from pathlib import Path

import myelin.pynn as sim
import numpy as np
import pytest
from pyNN import mock
from pynn_helpers import cells_of, fresh_network, model_tables, synapses  # noqa: F401


def mechanism(weight=0.005, delay=3, fraction=1, w_max=0.01, **timing):
    return sim.STDPMechanism(
        sim.SpikePairRule(**timing),
        sim.AdditiveWeightDependence(w_max=w_max),
        dendritic_delay_fraction=fraction,
        weight=weight,
        delay=delay,
    )


def fired_at(times):
    """A cell for each time, which fires then and no more."""
    cells = sim.Population(len(times), sim.IF_curr_delta())
    driver = sim.Population(len(times), sim.SpikeSourceArray(spike_times=[[time - 1.0] for time in times]))
    sim.Projection(driver, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=100))
    return cells


def change_by(interval):
    return 0.01 * 0.01 * np.sign(interval) * np.exp(-np.abs(interval) / 20)


@pytest.mark.parametrize("step", ["1", "0.1"])
def test_a_script_learns_what_it_learns_on_nest(step):
    for backend in ("pyNN.nest", "myelin.pynn"):
        script = Path(__file__).with_name("pynn_plastic_script.py")
        subprocess.run([sys.executable, script, backend, backend, step], check=True)
    ours, theirs = np.load("myelin.pynn.npz"), np.load("pyNN.nest.npz")
    for name, expected in theirs.items():
        is_voltage = name in ("depressing", "facilitating")
        assert np.ptp(expected) > (1 if is_voltage else 2e-5)
        np.testing.assert_allclose(
            ours[name], expected, rtol=0, atol=0.01 if is_voltage else 1e-6, err_msg=name
        )


@pytest.mark.parametrize("fraction", [0, 1])
def test_each_synapse_between_views_and_assemblies_gets_its_own_weight(fraction):
    pre_times, post_times = np.array([30, 36, 41, 52, 57]), np.array([33, 44, 47, 50, 60])
    first, second, third, fourth = map(
        fired_at, (pre_times[:3], pre_times[3:], post_times[:1], post_times[1:])
    )
    pre, post = second + first[[0, 2]], fourth[1:] + third
    rows = [
        (i, j, 0.001 * (1 + i + k), delay)
        for i in range(4)
        for j in range(4)
        for k, delay in enumerate((9, 2, 9))
    ]
    listed = sim.Projection(pre, post, sim.FromListConnector(rows), mechanism(fraction=fraction))
    drawn = mechanism(delay=sim.RandomDistribution("uniform_int", (1, 9)), fraction=fraction)
    native = sim.Projection(second + first, fourth[1:] + third, sim.FixedProbabilityConnector(0.8), drawn)
    assert native.native and not listed.native
    before = {each: np.array(synapses(each)) for each in (listed, native)}
    sim.run(100)
    for projection, sources in ((listed, [3, 4, 0, 2]), (native, [3, 4, 0, 1, 2])):
        i, j, weight, delay = before[projection].T
        interval = post_times[[2, 3, 4, 0]][j.astype(int)] - pre_times[sources][i.astype(int)]
        after = np.array(synapses(projection))
        np.testing.assert_array_equal(after[:, [0, 1, 3]], before[projection][:, [0, 1, 3]])
        np.testing.assert_allclose(
            after[:, 2] - weight, change_by(interval + (2 * fraction - 1) * delay), atol=1e-7
        )


def test_weights_between_runs_after_the_end_and_after_a_reset():
    projection = sim.Projection(
        fired_at([10]), fired_at([20]), sim.OneToOneConnector(), mechanism(fraction=0)
    )
    learnt = pytest.approx(0.005 + change_by(7), abs=1e-7)
    seen = []
    sim.run(30, callbacks=[lambda time: seen.append(projection[0].weight) or time + 1])
    assert seen == [pytest.approx(0.005, abs=1e-7)] * 20 + [learnt] * 11
    projection.set(weight=projection.get("weight", "array"))
    with pytest.raises(NotImplementedError, match="between two run"):
        projection.set(A_plus=0.02)
    sim.run(1)
    sim.end()
    assert projection.get("weight", "list", with_address=False) == [learnt]
    sim.reset()
    assert projection[0].weight == 0.005
    projection.set(weight=0.002, A_plus=0.02)
    sim.run(30)
    assert projection.get(["weight", "A_plus"], "list") == [
        (0, 0, pytest.approx(0.002 + 2 * change_by(7), abs=1e-7), 0.02)
    ]


def test_learning_goes_on_from_a_weight_that_is_set_between_runs():
    projection = sim.Projection(
        fired_at([10, 510]), fired_at([20, 520]), sim.OneToOneConnector(), mechanism(fraction=0)
    )
    sim.run(100)
    with pytest.raises(sim.errors.ConnectionError, match=r"from 0 to 0\.01"):
        projection.set(weight=0.02)
    projection[1].weight = 0.001
    assert projection[1].weight == 0.001
    sim.run(500)
    expected = np.array([0.005, 0.001]) + change_by(7)
    np.testing.assert_allclose(projection.get("weight", "list", with_address=False), expected, atol=1e-7)


@pytest.mark.parametrize("timestep", [1, 0.1])
def test_static_weights_that_are_set_between_runs_reach_their_own_synapses(timestep):
    sim.setup(timestep)
    times = [[5.0 + each, 25.0 + each] for each in range(5)]
    sources = sim.Population(5, sim.SpikeSourceArray(spike_times=times))
    summing = sim.IF_curr_delta(tau_m=1e12, v_rest=0, v_thresh=1e6)
    one, other = (sim.Population(size, summing, initial_values={"v": 0}) for size in (3, 4))
    targets = other[1:] + one
    drawn = sim.StaticSynapse(weight=0, delay=sim.RandomDistribution("uniform_int", (1, 4)))
    rows = [(4, 0, 0, 2), (0, 5, 0, 1), (4, 0, 0, 2), (4, 0, 0, 1)]
    projections = [
        sim.Projection(sources, targets, connector, drawn)
        for connector in (sim.FixedProbabilityConnector(0.8), sim.FromListConnector(rows))
    ]
    sim.run(20 + 3 * timestep)
    for projection in projections:
        projection.set(weight=np.random.default_rng(1).uniform(1, 9, len(projection)))
    totals = sum(np.nansum(each.get("weight", "array"), axis=0) for each in projections)
    sim.run(2)
    targets.record("v")  # which repeats the trial in a new run
    sim.run(18 - 3 * timestep)
    sim.reset()
    sim.run(20)
    for segment in targets.get_data().segments:
        np.testing.assert_allclose(segment.analogsignals[0].magnitude[-1], totals, rtol=1e-5)


@pytest.mark.parametrize(("rate", "weights"), [(400, [2, 0]), (4000, [2, 2])])
def test_the_weight_of_poisson_input_can_be_set_between_runs(rate, weights):
    cells = sim.Population(2, sim.IF_curr_delta(tau_m=1e12, v_thresh=1e6))
    noise = sim.Population(2, sim.SpikeSourcePoisson(rate=rate))
    projection = sim.Projection(noise, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=1))
    cells.record("v")
    sim.run(100)
    projection.set(weight=weights)
    with warnings.catch_warnings(action="ignore"):  # a source fires once in a step at most
        sim.run(1002)
    v = cells.get_data().segments[0].analogsignals[0].magnitude
    np.testing.assert_allclose(v[-1] - v[102], rate * np.array(weights), rtol=0.15)


def test_a_poisson_source_keeps_its_spikes_for_a_synapse_that_needs_them():
    noise = sim.Population(3, sim.SpikeSourcePoisson(rate=50))
    sim.Projection(noise, cells_of(3), sim.OneToOneConnector(), sim.TsodyksMarkramSynapse(weight=1, U=0.3))
    tables = model_tables()
    assert "stimulus" not in tables
    assert tables["projection"][0]["plasticity"] == {
        "rule": "tsodyks",
        "U": 0.3,
        "tau_rec": 100,
        "tau_facil": 0,
    }


def vogels(**keys):
    bounds = sim.AdditiveWeightDependence(w_max=0.01)
    return sim.STDPMechanism(sim.Vogels2011Rule(**keys), bounds, weight=0.005, delay=2)


def test_vogels_rule_strengthens_pairs_of_either_order_and_weakens_at_each_input():
    pre_times = np.array([30, 41, 52, 90])
    rule = vogels(tau=15, eta=1e-3, rho=0.004)
    projection = sim.Projection(fired_at(pre_times), fired_at([44]), sim.AllToAllConnector(), rule)
    sim.run(120)
    changes = 1e-3 * (np.exp(-abs(44 + 2 - pre_times) / 15) - 2 * 0.004 * 15)
    np.testing.assert_allclose(projection.get("weight", "array")[:, 0], 0.005 + changes, rtol=1e-6)


def drawn_use(name, *parameters, seed=1):
    return sim.TsodyksMarkramSynapse(weight=1, U=sim.RandomDistribution(name, parameters, sim.NumpyRNG(seed)))


def test_each_synapse_draws_its_own_use_from_the_scripts_generator():
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[2.0]))
    cells = sim.Population(4000, sim.IF_curr_delta(tau_m=1e9))
    cells.record("v")
    kinds = [drawn_use("uniform", 0.2, 0.6, seed=seed) for seed in (1, 1, 2)]
    for index, synapse in enumerate([*kinds, drawn_use("normal_clipped_to_boundary", 0.5, 0.5, 0, 1)]):
        sim.Projection(source, cells[1000 * index : 1000 * (index + 1)], sim.AllToAllConnector(), synapse)
    first, same, other, _ = (each["weight_seed"] for each in model_tables()["projection"])
    assert first == same != other
    sim.run(10)
    uses = cells.get_data().segments[0].analogsignals[0].magnitude[-1].reshape(4, -1) + 65
    np.testing.assert_allclose(np.quantile(uses[0], [0, 0.5, 1]), [0.2, 0.4, 0.6], atol=0.02)
    np.testing.assert_allclose(np.quantile(uses[3], [0.1, 0.5, 0.9]), [0, 0.5, 1], atol=0.06)


def connect(synapse, connector=None, **keywords):
    return sim.Projection(cells_of(2), cells_of(2), connector or sim.AllToAllConnector(), synapse, **keywords)


@pytest.mark.parametrize(
    ("attempt", "named"),
    [
        (lambda: mechanism(fraction=0.5), "dendritic_delay_fraction of 0.5"),
        (lambda: sim.STDPMechanism(sim.Vogels2011Rule(), sim.GutigWeightDependence()), "needs an Additive"),
        (lambda: (connect(vogels(rho=3.0)), sim.run(1)), "rho is the target rate in kHz"),
        (
            lambda: connect(drawn_use("normal", 0.5, 0.25)),
            "a drawn U must be uniform or normal within 0 to 1",
        ),
        (lambda: connect(drawn_use("uniform", 0, 1)).get("U", "list"), "cannot be read or set"),
        (lambda: connect(drawn_use("uniform", 0, 1)).set(U=0.5), "cannot be read or set"),
        (lambda: sim.StochasticTsodyksMarkramSynapse(), "StochasticTsodyksMarkramSynapse"),
        (lambda: sim.STDPMechanism(sim.SpikePairRule()), "weight dependence"),
        (lambda: connect(mock.TsodyksMarkramSynapse(delay=1)), "not a synapse type of myelin.pynn"),
        (
            lambda: connect(mechanism(tau_plus=sim.RandomDistribution("uniform", (1, 2)))),
            "tau_plus must be one",
        ),
        (lambda: connect(sim.TsodyksMarkramSynapse(U=lambda d: d)), "U must be one number"),
        (lambda: connect(sim.TsodyksMarkramSynapse()).set(U=[0.1, 0.2, 0.3, 0.4]), "U must be one number"),
        (lambda: connect(sim.TsodyksMarkramSynapse()).initialize(u=0.1), "initializing a synapse's u"),
        (
            lambda: connect(
                mechanism(), sim.FromListConnector([(0, 0, 1), (0, 1, 2)], column_names=["w_max"])
            ),
            "w_max must be one",
        ),
        (lambda: (connect(mechanism(weight=0.02)), sim.run(1)), "initial weight 0.02 is not between"),
        (
            lambda: (connect(mechanism(weight=-0.005), receptor_type="inhibitory"), sim.run(1)),
            "weights' sign",
        ),
    ],
)
def test_what_cannot_be_simulated_is_refused_by_name(attempt, named):
    with pytest.raises((NotImplementedError, ValueError), match=named):
        attempt()
