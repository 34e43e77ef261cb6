"""`myelin.pynn`, used as PyNN scripts use a backend."""

import subprocess
import sys
import tomllib
from pathlib import Path

import myelin
import myelin.pynn as sim
import numpy as np
import pytest
from pyNN import mock
from pyNN.parameters import Sequence


@pytest.fixture(autouse=True)
def fresh_network():
    sim.setup(threads=1)
    yield
    sim.end()


def model_tables():
    return tomllib.loads(sim.to_model().save("model.toml").read_text())


def trains(population, segment=-1):
    return [train.magnitude.tolist() for train in population.get_data("spikes").segments[segment].spiketrains]


def voltage(population, segment=-1):
    return population.get_data().segments[segment].filter(name="v")[0].magnitude


def random_network(seed=1, **options):
    sim.setup(threads=1, **options)
    rng = sim.NumpyRNG(seed)
    noise = sim.Population(50, sim.SpikeSourcePoisson(rate=60), module="in")
    cells = sim.Population(40, sim.IF_curr_exp(), label="my cells!")
    cells.initialize(v=sim.RandomDistribution("uniform", (-65, -50), rng=sim.NumpyRNG(0)))
    weight = sim.RandomDistribution("uniform", (0.2, 0.6), rng=rng)
    projection = sim.Projection(
        noise, cells, sim.FixedProbabilityConnector(0.2, rng=rng), sim.StaticSynapse(weight=weight)
    )
    cells.record(["spikes", "v"])
    return cells, projection


def test_a_script_gives_what_it_gives_on_nest():
    for backend in ("pyNN.nest", "myelin.pynn"):
        subprocess.run(
            [sys.executable, Path(__file__).with_name("pynn_script.py"), backend, backend], check=True
        )
    ours, theirs = np.load("myelin.pynn.npz"), np.load("pyNN.nest.npz")
    assert len(theirs["exp spikes"]) > 30
    for name, expected in theirs.items():
        np.testing.assert_allclose(ours[name], expected, atol=0.05 if "cond" in name else 1e-2, err_msg=name)


@pytest.mark.parametrize(
    ("connector", "rule"),
    [
        (sim.AllToAllConnector(), "all_to_all"),
        (sim.OneToOneConnector(), "one_to_one"),
        (sim.FixedProbabilityConnector(0.3), {"probability": 0.3}),
        (sim.FixedNumberPreConnector(3, with_replacement=True), {"fixed_indegree": 3}),
        (sim.FixedNumberPostConnector(3, with_replacement=True), {"fixed_outdegree": 3}),
        (sim.FixedTotalNumberConnector(17), {"fixed_total": 17}),
        (sim.FixedNumberPreConnector(3), None),
        (sim.AllToAllConnector(allow_self_connections=False), None),
        (sim.DistanceDependentProbabilityConnector("d < 2"), None),
        (sim.FromListConnector([]), None),
    ],
)
def test_a_connector_is_native_only_if_it_means_the_same_and_get_tells_what_runs(cli, connector, rule):
    sim.setup(out="runs", threads=1)
    cells = sim.Population(12, sim.IF_cond_exp())[2:]
    weight = sim.RandomDistribution("lognormal", (-3, 0.5))
    synapse = sim.StaticSynapse(weight=weight, delay=sim.RandomDistribution("uniform_int", (2, 5)))
    projection = sim.Projection(cells, cells, connector, synapse, receptor_type="inhibitory")
    told = np.array(sorted(projection.get(["weight", "delay"], "list"))).reshape(-1, 4)
    (table,) = model_tables()["projection"]
    assert table["connect"] == (rule or {"file": "model-projection-0.csv"})
    sim.run(1)
    first = 0 if rule else 2
    simulated = sorted(
        (int(row["source"]) - first, int(row["target"]) - first, -float(row["weight"]), int(row["delay"]))
        for row in cli.rows("runs/run-0", "synapses")
    )
    np.testing.assert_allclose(told, np.reshape(simulated, (-1, 4)), rtol=1e-5)
    assert set(told[:, 3]) <= {2, 3, 4} and np.all(told[:, 2] > 0)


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


def test_assemblies_span_modules_and_synapses_can_be_set():
    source = sim.Population(2, sim.SpikeSourceArray(spike_times=[Sequence([3]), Sequence([10])]), module="a")
    left, right = sim.Population(2, sim.IF_curr_delta(), module="b"), sim.Population(3, sim.IF_curr_delta())
    right.annotate(module="c")
    targets = left + right[1:]
    projection = sim.Projection(source, targets, sim.AllToAllConnector())
    projection.set(weight=np.array([[20, 0, 0, 20], [0, 0, 20, 0]]), delay=2)
    next(each for each in projection if (each.presynaptic_index, each.postsynaptic_index) == (0, 3)).delay = 4
    targets.record("spikes")
    assert sim.get_min_delay() == 2
    assert [module["name"] for module in model_tables()["module"]] == ["a", "b", "c"]
    sim.run(20)
    assert trains(targets) == [[5], [], [12], [7]]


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


def test_out_may_be_none(tmp_path):
    sim.setup(out=None)
    sim.Population(1, sim.IF_curr_exp())
    assert sim.run(5) == 5
    assert not list(tmp_path.iterdir())


def test_runs_in_pieces_resume_one_run():
    cells, _ = random_network()
    sim.run(150)
    whole = trains(cells), voltage(cells)
    cells, _ = random_network(out="runs")
    sim.run(50)
    sim.run(100, callbacks=[lambda now: now + 60])
    assert trains(cells) == whole[0] and any(whole[0])
    np.testing.assert_array_equal(voltage(cells), whole[1])
    assert [each.name for each in Path("runs").iterdir()] == ["run-0"]
    assert cells.get_data(clear=True).segments[0].spiketrains[0].t_stop == 150
    sim.run(50)
    sim.end()
    assert min(min(train) for train in trains(cells) if train) > 150
    assert voltage(cells).shape == (51, 40)


def test_a_change_between_runs_acts_from_then_on():
    cells, _ = random_network()
    times = np.array([10.0, 150.0])
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=times))
    quiet = sim.Population(3, sim.IF_curr_delta())
    sim.Projection(source, quiet[2:], sim.OneToOneConnector(), sim.StaticSynapse(weight=20))
    current = sim.DCSource(amplitude=0.1)
    current.inject_into([quiet[0]])
    quiet.record("v")
    sim.run(100)
    past = voltage(cells), voltage(quiet)
    current.amplitude = 0.5
    quiet[1].i_offset = 0.5
    times[:] = 50, 120
    source.set(spike_times=times)
    quiet.record("spikes")
    sim.run(200)
    np.testing.assert_array_equal(voltage(cells)[:101], past[0])
    np.testing.assert_array_equal(voltage(quiet)[:101], past[1])
    np.testing.assert_allclose(voltage(quiet)[[100, 300], :2], [[-63, -65], [-55, -55]], atol=0.02)
    assert trains(quiet) == [[], [], [121]]
    assert current.get_data().magnitude[[99, 100], 0].tolist() == [0.1, 0.5]


def test_reset_keeps_the_network_and_draws_new_noise():
    cells, projection = random_network()
    timed = sim.Population(1, sim.SpikeSourceArray(spike_times=[7]))
    timed.record("spikes")
    sim.run(200)
    sim.reset()
    assert sim.get_current_time() == 0
    sim.run(100)
    sim.run(100)
    assert projection.native and trains(timed, 0) == trains(timed, 1) == [[7]]
    np.testing.assert_array_equal(voltage(cells, 0)[0], voltage(cells, 1)[0])
    assert trains(cells, 0) != trains(cells, 1)
    assert sum(map(len, trains(cells, 1))) == pytest.approx(sum(map(len, trains(cells, 0))), rel=0.3)


def test_fast_background_noise_has_poisson_counts():
    noise = sim.Population(2000, sim.SpikeSourcePoisson(rate=20_000, start=5, duration=1))
    cells = sim.Population(2000, sim.IF_curr_delta(v_thresh=1000))
    sim.Projection(noise, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=1, delay=2))
    cells.record("v")
    sim.run(9)
    counts = voltage(cells) + 65
    assert not counts[:8].any() and np.all(counts[9] < counts[8])
    assert (counts[8].mean(), counts[8].var()) == pytest.approx((20, 20), rel=0.15)


def test_a_pynn_network_runs_as_a_model_with_an_actuator():
    cells = sim.Population(4, sim.IF_curr_exp(i_offset=[2, 2, 0, 0]), module="motor")
    model = sim.to_model()
    model.actuator("wheels", cells.group, channels=2, tau=50)
    with myelin.start(model, "run", 300) as job, job.connect() as run:
        *_, (tick, (left, right)) = run.actuator("wheels", start=0)
    assert tick == 299 and left > 50 and right == 0


def connect(cells, **synapse):
    return sim.Projection(
        cells, cells, sim.AllToAllConnector(), sim.StaticSynapse(**synapse), receptor_type="excitatory"
    )


def run_source(celltype):
    sim.Population(1, celltype).record("spikes")
    sim.run(1)


@pytest.mark.parametrize(
    ("attempt", "named"),
    [
        (lambda _: sim.setup(timestep=0.1), "timestep of 0.1"),
        (lambda _: sim.HH_cond_exp(), "HH_cond_exp"),
        (lambda _: sim.STDPMechanism(), "STDPMechanism"),
        (lambda _: sim.ACSource(), "ACSource"),
        (lambda _: sim.Population(1, mock.IF_cond_alpha()), "IF_cond_alpha"),
        (lambda _: sim.run(0.5), "0.5 ms"),
        (lambda _: run_source(sim.SpikeSourceArray(spike_times=[1.2, 1.7])), "two spikes"),
        (lambda _: run_source(sim.SpikeSourceArray(spike_times=[0])), "above 0"),
        (lambda _: run_source(sim.SpikeSourcePoisson(rate=2000)), "2000 Hz"),
        (lambda cells: connect(cells, delay=1.5), "delay of 1.5"),
        (lambda cells: connect(cells, delay=sim.RandomDistribution("uniform", (1, 2))), "delay of 1."),
        (lambda cells: connect(cells, weight=-1), "must be positive"),
        (lambda cells: cells.record("gsyn_exc"), "gsyn_exc"),
        (lambda cells: cells.record("v", sampling_interval=0.5), "sampling_interval"),
        (lambda cells: cells.initialize(gsyn_exc=1), "gsyn_exc"),
        (lambda cells: (cells.set(cm=-1), sim.run(1)), "cm must be"),
        (lambda cells: (sim.run(1), cells.set(tau_m=5)), "changing tau_m"),
        (lambda cells: (sim.run(1), connect(cells)), "creating a Projection"),
    ],
)
def test_what_is_unsupported_is_refused_by_name(attempt, named):
    cells = sim.Population(2, sim.IF_cond_exp())
    refusals = (NotImplementedError, myelin.InputError, sim.errors.ConnectionError, sim.errors.RecordingError)
    with pytest.raises(refusals, match=named):
        attempt(cells)
