"""What the tests of `myelin.pynn` share."""

import tomllib

import myelin.pynn as sim
import pytest


@pytest.fixture(autouse=True)
def fresh_network():
    sim.setup(timestep=1.0, threads=1)
    yield
    sim.end()


def model_tables():
    return tomllib.loads(sim.to_model().save("model.toml").read_text())


def trains(population, segment=-1):
    return [train.magnitude.tolist() for train in population.get_data("spikes").segments[segment].spiketrains]


def voltage(population, segment=-1):
    return population.get_data().segments[segment].filter(name="v")[0].magnitude


def random_network(seed=1, **options):
    sim.setup(threads=1, **{"timestep": 1.0, **options})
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


def cells_of(size, **parameters):
    return sim.Population(size, sim.IF_curr_exp(**parameters))


def synapses(projection):
    return projection.get(["weight", "delay"], "list")


def pairs(projection):
    return [(source, target) for source, target, _, _ in synapses(projection)]
