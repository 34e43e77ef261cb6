"""The less obvious ways in which docs/guide/published-models.md says that a model's parts can be written."""

import myelin
import numpy as np
import pytest

TIMES = np.array([5, 12, 14, 40, 41, 90])


def begin():
    model = myelin.Model(seed=3, step=0.1)
    module = model.module("all", interventions={"deadline": 0, "delay": 0})
    source = module.population("source", 1, "SpikeSourceArray", params={"spike_ticks": [TIMES.tolist()]})
    model.cell("total", "x : 1", receptors={"add": "x"})
    return model, module, source


def last_values(model, ticks=100):
    with myelin.connect(myelin.run(model, "run", ticks, pace=False)) as run:
        return list(run.probes())[-1].values[0][-1]


def released(U, tau_rec, tau_facil):
    """The sum of what a synapse with one resource sends, by the recursion of Markram et al. (1998)."""
    u, x, total = U, 1.0, U
    for interval in np.diff(TIMES):
        x = 1 + (x * (1 - u) - 1) * np.exp(-interval / tau_rec)
        u = U + (u * (1 - U) * np.exp(-interval / tau_facil) if tau_facil else 0)
        total += u * x
    return total


def test_tsodyks_without_an_active_state_has_one_resource_and_saturates_nmda():
    model, module, source = begin()
    sums = module.population("sums", 2, "total")
    for target, (U, tau_rec, tau_facil) in enumerate([(0.13, 35.1, 54), (0.6332, 100, 0)]):
        rule = myelin.tsodyks(U=U, tau_rec=tau_rec, tau_facil=tau_facil, tau_psc=0)
        model.project(source, sums, myelin.listed([0], [target], 1, 0.2), plasticity=rule)
    model.probe(sums, "x")

    gate = jumps = 0
    for interval in np.diff(TIMES, prepend=0):
        gate *= np.exp(-interval / 100)
        jump = 0.6332 * (1 - gate)
        gate, jumps = gate + jump, jumps + jump
    assert last_values(model) == pytest.approx([released(0.13, 35.1, 54), jumps], rel=1e-3)


def test_a_weight_that_all_inputs_of_a_cell_share_can_be_its_variable():
    model, module, source = begin()
    cell = model.cell(
        "striatal",
        "g : 1; arrived : 1; dw/dt = dopamine*(1 - w)",
        each_step="g += w*arrived; arrived = 0",
        receptors={"cortex": "arrived"},
        params={"dopamine": 0.01},
    )
    cells = module.population("cells", 1, cell)
    model.project(source, cells, myelin.all_to_all(), weight=1, delay=0.9)
    model.probe(cells, "g")
    assert last_values(model) == pytest.approx([(1 - np.exp(-0.01 * (TIMES + 1))).sum()], rel=1e-3)


def test_cells_that_repeat_given_trains_learn_by_a_symmetric_rule():
    model, module, early = begin()
    late = module.population("late", 1, "SpikeSourceArray", params={"spike_ticks": [[20, 60]]})
    relay = model.cell("relay", "x : 1", threshold="x > 0", reset="x = 0", receptors={"in": "x"})
    cells = module.population("cells", 2, relay)
    model.project(early, cells[:1], myelin.one_to_one(), weight=1, delay=0.1)
    model.project(late, cells[1:], myelin.one_to_one(), weight=1, delay=0.1)
    rule = myelin.stdp(
        w_max=1, A_plus=0.005, A_minus=-0.005, tau_plus=62.5, tau_minus=62.5, delay_is="axonal"
    )
    both_ways = myelin.listed([0, 1], [1, 0], 0, 0.1)
    learning = model.project(cells, cells, both_ways, plasticity=rule, receptor={"in": 0})
    with myelin.connect(myelin.run(model, "run", 100, pace=False)) as run:
        weights = run.synapses(learning).weight
    pairs = np.exp(-np.abs(TIMES[:, None] - [20, 60]) / 62.5).sum()
    assert weights == pytest.approx([0.005 * pairs] * 2, rel=2e-3)


def test_a_random_threshold_makes_a_source_whose_rate_follows_the_time():
    model, module, _ = begin()
    cell = model.cell("wave", "khz = 0.02*(1 + sin(2*pi*t/100))", threshold="rand() < khz*dt")
    module.population("waves", 5000, cell)
    with myelin.connect(myelin.run(model, "run", 100, pace=False)) as run:
        ticks = np.concatenate([batch.tick[batch.neuron > 0] for batch in run.spikes()])
    assert np.bincount(ticks // 50) == pytest.approx(5000 * (1 + np.array([2, -2]) / np.pi), rel=0.1)
