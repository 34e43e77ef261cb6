"""Inhibition inhibits: each sign of a weight reaches its receptor, in every kind of cell."""

from pathlib import Path

import myelin
import myelin.pynn as sim
import numpy as np
import pytest
from pynn_helpers import fresh_network  # noqa: F401

STANDARD = ["gsyn_exc", "gsyn_inh"]


def composed(response, *names):
    return sim.PointNeuron(sim.LIF(), **{name: response() for name in names})


def connected(kind, signals, receptor, weights, safe=True):
    """A cell for each weight, with a spike that arrives at 2 ms and one at 202."""
    sim.setup(threads=1)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[1, 201]))
    cells = sim.Population(np.size(weights), kind)
    cells.record(signals)
    if np.ndim(weights):
        connector = sim.FromListConnector(
            [(0, cell, each, 1) for cell, each in enumerate(weights)], safe=safe
        )
        return cells, sim.Projection(source, cells, connector, receptor_type=receptor)
    synapse = sim.StaticSynapse(weight=weights, delay=1)
    return cells, sim.Projection(
        source, cells, sim.AllToAllConnector(safe=safe), synapse, receptor_type=receptor
    )


def at(ms, cells, signals):
    segment = cells.get_data().segments[-1]
    return np.array([segment.filter(name=name)[0].magnitude[10 * ms] for name in signals])


@pytest.mark.parametrize("kind", [sim.IF_cond_exp, sim.HH_cond_exp])
@pytest.mark.parametrize(
    ("receptor", "weights", "expected"),
    [
        ("excitatory", -0.02, [[0], [0.02]]),
        ("inhibitory", -0.02, [[0.02], [0]]),
        ("inhibitory", [0.01, -0.02], [[0, 0.02], [0.01, 0]]),
    ],
)
def test_a_wrong_sign_opens_the_other_conductance(kind, receptor, weights, expected):
    cells, projection = connected(kind(), STANDARD, receptor, weights, safe=False)
    sim.run(3)
    np.testing.assert_allclose(at(2, cells, STANDARD), expected, atol=1e-7)
    assert projection.get("weight", "array")[0] == pytest.approx(weights)


def test_weights_of_both_signs_can_be_set_in_a_run():
    cells, projection = connected(sim.HH_cond_exp(), STANDARD, "excitatory", [0.01] * 3, safe=False)
    projection.set(weight=[-0.01, 0.02, -0.03])
    sim.run(200)
    with pytest.raises(NotImplementedError, match="other receptor"):
        projection.set(weight=0.01)
    projection.set(weight=[-0.04, 0.05, -0.06])
    sim.run(3)
    np.testing.assert_allclose(at(2, cells, STANDARD), [[0, 0.02, 0], [0.01, 0, 0.03]], atol=1e-6)
    np.testing.assert_allclose(at(202, cells, STANDARD), [[0, 0.05, 0], [0.04, 0, 0.06]], atol=1e-6)


@pytest.mark.parametrize(
    ("names", "receptor", "weights", "expected"),
    [
        (("AMPA", "GABA"), None, [1, -2], [[1, 0], [0, -2]]),
        (("GABA", "NMDA"), None, [1, -2], [[0, -2], [1, 0]]),
        (("exc", "inh"), None, -2, [[0], [-2]]),
        (("exc", "inh"), "inh", -2, [[0], [-2]]),
        (("fast", "slow"), "fast", -2, [[-2], [0]]),
    ],
)
def test_a_current_reaches_its_receptor(names, receptor, weights, expected):
    signals = [f"{name}.isyn" for name in names]
    cells, _ = connected(composed(sim.CurrExpPostSynapticResponse, *names), signals, receptor, weights)
    sim.run(3)
    np.testing.assert_allclose(at(2, cells, signals), expected, atol=1e-6)


@pytest.mark.parametrize(
    ("response", "weight", "safe"), [(sim.CurrExpPostSynapticResponse, 1, True), (sim.ExpPSR, -1, False)]
)
def test_gaba_never_excites(response, weight, safe):
    with pytest.raises(sim.errors.ConnectionError):
        connected(composed(response, "AMPA", "GABA"), "v", "GABA", weight, safe)


def loaded(cell, receptor, remark, weight):
    Path("saved.txt").write_text(f"# columns = ['i', 'j', 'weight', 'delay']{remark}\n0 0 {weight} 1\n")
    model = myelin.Model(step=0.1)
    cells = model.module("main").population("cells", 1, cell)
    index = model.project(cells, cells, myelin.from_file("saved.txt"), receptor=receptor)
    return model.synapses(index).weight.item()


@pytest.mark.parametrize(
    ("cell", "receptor", "remark", "saved", "expected"),
    [
        ("IF_cond_exp", None, " # excitatory", 1, 1),
        ("IF_cond_exp", None, " # inhibitory", 1, -1),
        ("IF_curr_exp", None, "", 1, 1),
        ("IF_curr_exp", None, " # inhibitory", -1, -1),
        ("HH_cond_exp", "inhibitory", "", 1, 1),
        ("HH_cond_exp", {"inhibitory": -1}, " # inhibitory", 1, -1),
        ("IF_cond_ampa_nmda_gaba", {"gaba_a": 1, "gaba_b": 0.1}, " # inhibitory", 1, 1),
        ("E-GLIF", "syn2", " # inhibitory", 1, 1),
    ],
)
def test_a_saved_file_means_the_same_to_any_cell(cell, receptor, remark, saved, expected):
    assert loaded(cell, receptor, remark, saved) == expected


@pytest.mark.parametrize(
    ("cell", "receptor", "remark"), [("IF_cond_alpha", None, ""), ("GLIF", "syn2", " # inhibitory")]
)
def test_a_file_that_could_mean_either_is_refused(cell, receptor, remark):
    with pytest.raises(myelin.InputError, match="inhibitory"):
        loaded(cell, receptor, remark, 1)


def test_saved_excitation_says_so():
    cells, projection = connected(sim.IF_cond_exp(), "v", "excitatory", 0.5)
    projection.save("all", "saved.txt")
    model = sim.to_model()
    assert (
        model.synapses(model.project(cells.group, cells.group, myelin.from_file("saved.txt"))).weight == 0.5
    )


def test_of_several_settings_between_two_runs_only_the_last_is_sent():
    cells, projection = connected(sim.IF_cond_exp(), STANDARD, "excitatory", [0.01] * 2)
    sim.run(200)
    for weights in ([0.02, 0.03], [0.04, 0.03], [0.01, 0.03]):
        projection.set(weight=weights)
    assert sum(len(change.rows) for change in projection.weight_changes) == 1
    sim.run(3)
    np.testing.assert_allclose(at(202, cells, STANDARD)[0], [0.01, 0.03], atol=1e-6)


@pytest.mark.parametrize("neuron", [sim.LIF, sim.AdExp])
@pytest.mark.parametrize("response", [sim.ExpPSR, sim.AlphaPSR, sim.BetaPSR, sim.CurrExpPostSynapticResponse])
def test_an_inhibitory_file_opens_a_point_neurons_conductance_and_no_current(neuron, response):
    sim.setup(timestep=0.1)
    cells = sim.Population(1, sim.PointNeuron(neuron(), AMPA=sim.ExpPSR(), GABA=response()))
    Path("w.txt").write_text("# columns = ['i', 'j', 'weight', 'delay'] # inhibitory\n0 0 0.5 1\n")
    model = sim.to_model()
    model.project(cells.group, cells.group, myelin.from_file("w.txt"), receptor="GABA")
    if response.conductance_based:
        assert model.synapses(0).weight.tolist() == [0.5]
    else:
        with pytest.raises(myelin.InputError, match="unclear which sign"):
            model.synapses(0)
