"""What an edit could make a fork forget: weights, freezes, held samples, refractoriness and lesions."""

import myelin
import numpy as np
import pytest

pytestmark = pytest.mark.race

FAST = {"pace": False, "threads": 1}
STEPS = {"pace": "lockstep", "threads": 1}


def weights(folder, index=0, at=None):
    with myelin.connect(folder) as run:
        synapses = run.synapses(index, at=at)
        return synapses.weight[np.lexsort([synapses.weight, synapses.target, synapses.source])]


def potentials(folder):
    with myelin.connect(folder) as run:
        return np.concatenate([batch.values[0] for batch in run.probes()])[:, 0]


def learner(tau=20, probe=False):
    model = myelin.Model(seed=1)
    eye = model.module("eye").population("on", 50, "SpikeSourcePoisson", params={"rate": 20})
    v1 = model.module("v1", interventions={"deadline": 5, "delay": 20})
    cells = v1.population("cells", 10, "IF_curr_exp")
    model.module("other").population("cells", 2, "IF_curr_exp")
    for weight, rates in [(0.2, {}), (0.02, {"A_plus": 0, "A_minus": 0})]:
        rule = myelin.stdp(w_max=0.6, delay_is="axonal", tau_plus=tau, **rates)
        model.project(eye, cells, myelin.all_to_all(), weight=weight, delay=3, plasticity=rule)
    if probe:
        model.probe(cells)
    return model


def test_a_second_edit_keeps_what_was_learnt_since_the_first(cli):
    myelin.run(learner(), "first", 500, **FAST)
    myelin.fork("first", "trained", 500, 2000, model=learner(25), **FAST)
    learnt = weights("trained")
    assert not np.allclose(learnt, weights("trained", at=500), atol=0.01)
    for name, model in {"none": None, "same": learner(25)}.items():
        myelin.fork("trained", name, 2000, 2100, model=model, silence=[("other.cells", 2000)], **FAST)
        np.testing.assert_array_equal(weights(name, at=2000), learnt)


def test_another_rule_keeps_a_freeze_and_changes_that_have_yet_to_act(cli):
    with myelin.start(learner(), "parent", 600, **STEPS) as job, job.connect() as run:
        run.set_projection(0, 100, learning=False)
        run.set_projection(1, 490, scale=0.5)
        run.step(600)
    myelin.fork("parent", "fork", 500, 1500, model=learner(25), **FAST)
    myelin.fork("fork", "probed", 1500, 1600, model=learner(25, probe=True), **FAST)
    myelin.fork("probed", "again", 1600, 2600, model=learner(30), **FAST)
    for folder in ["fork", "again"]:
        np.testing.assert_allclose(weights(folder), weights("parent"), atol=1e-6)
        np.testing.assert_allclose(weights(folder, 1), 0.01, rtol=1e-4)


@pytest.mark.parametrize(
    ("before", "after"), [(None, myelin.stdp(w_max=2, delay_is="axonal")), (myelin.tsodyks(), None)]
)
def test_a_large_projection_keeps_its_weights_when_it_gains_or_loses_a_rule(cli, before, after):
    def brain(rule):
        model = myelin.Model(seed=2)
        eye = model.module("eye").population("on", 1000, "SpikeSourcePoisson")
        v1 = model.module("v1").population("cells", 1000, "IF_curr_exp")
        connect = myelin.fixed_outdegree(100)
        model.project(eye, v1, connect, weight=myelin.normal(0.5, 0.1), delay=3, plasticity=rule)
        return model

    myelin.run(brain(before), "parent", 40, **FAST)
    myelin.fork("parent", "fork", 40, 41, model=brain(after), **FAST)
    np.testing.assert_allclose(weights("fork", at=40), weights("parent"), atol=1e-5)


@pytest.mark.parametrize("connect", [myelin.fixed_outdegree(30), myelin.probability(0.5)])
def test_a_reset_after_other_rules_gives_the_declared_weights(cli, connect):
    def brain(rule):
        model = myelin.Model(seed=3, step=0.5, resets={"deadline": 0, "delay": 0})
        eye = model.module("eye").population("on", 50, "SpikeSourcePoisson", params={"rate": 40})
        cells = model.module("v1").population("cells", 20, "IF_curr_exp")
        model.synapse("own", on_pre="w += 0.001")
        drawn = {"weight": myelin.uniform(0.1, 0.3), "delay": 2.5}
        model.project(eye, cells, connect, **drawn, plasticity=rule)
        return model

    rules = [myelin.stdp(w_max=1, delay_is="axonal", tau_plus=tau) for tau in (20, 25)]
    myelin.run(brain(rules[0]), "0", 300, **FAST)
    declared = weights("0", at=0)
    for edit, rule in enumerate([rules[1], None, "own"], 1):
        parent, at = str(edit - 1), 300 * edit
        job = myelin.start_fork(parent, f"{edit}-reset", at, at + 20, model=brain(rule), **STEPS)
        with job, job.connect() as run:
            run.reset(at + 19, keep=None)
            run.step(20)
        myelin.fork(parent, str(edit), at, at + 300, model=brain(rule), **FAST)
        learnt = weights(parent)
        assert not np.allclose(learnt, declared, atol=0.01)
        np.testing.assert_allclose(weights(str(edit), at=at), learnt, atol=1e-6)
        np.testing.assert_allclose(weights(f"{edit}-reset"), declared if rule else learnt, atol=1e-6)


def sensing(gain=1, delay=20, events_delay=20, unused=1):
    model = myelin.Model()
    module = model.module("m")
    cell = module.population("cell", 1, "IF_curr_exp", params={"v_thresh": 1000})
    quiet = module.population("quiet", 1, "SpikeSourcePoisson", params={"rate": 0})
    events = module.population("events", 3, "SpikeSourceArray")
    rule = model.synapse("drifts", "dw/dt = M*1e-4", on_post="w += A_plus", params={"A_plus": unused})
    plasticity = {"rule": rule, "modulator": {"sensor": "reward"}}
    model.project(quiet, cell, myelin.one_to_one(), weight=0.1, delay=1, plasticity=plasticity)
    model.sensor("push", cell, gain=gain, deadline=0, delay=delay)
    model.sensor("reward", deadline=0, delay=1)
    model.sensor("events", events, kind="spikes", deadline=0, delay=events_delay)
    model.probe(cell)
    return model


def test_a_held_sample_meets_a_new_gain_rule_or_reset(cli):
    with myelin.start(sensing(), "parent", 300, **STEPS) as job, job.connect() as run:
        run.step(1, {"push": [1], "reward": [1]})
        run.step(299)
    myelin.fork("parent", "reset", 300, 800, reset=400, **FAST)
    assert potentials("reset")[-1] == pytest.approx(-45, abs=1e-3)
    myelin.fork("parent", "blind", 300, 800, model=sensing(gain=0, unused=2), **FAST)
    assert potentials("blind")[-1] == pytest.approx(-65, abs=1e-3)
    assert weights("blind") - weights("blind", at=300) == pytest.approx(0.05, abs=1e-3)
    myelin.fork("blind", "twice", 800, 1300, model=sensing(gain=2, delay=40), **FAST)
    assert potentials("twice")[0] > -64 and potentials("twice")[-1] == pytest.approx(-25, abs=1e-3)


def test_a_shorter_delay_loses_no_sample(cli):
    with myelin.start(sensing(), "parent", 300, **STEPS) as job, job.connect() as run:
        run.send("events", 290, [1])
        run.step(290, {"push": [0]})
        run.step(1, {"push": [1]})
        run.step(9)
    myelin.fork("parent", "fork", 300, 800, model=sensing(delay=5, events_delay=10), **FAST)
    assert potentials("fork")[-1] == pytest.approx(-45, abs=1e-3)
    with myelin.connect("fork") as run:
        assert [tick for batch in run.spikes() for tick in batch.tick] == [300]
    with pytest.raises(myelin.InputError, match='"events" has spikes under way from tick 290'):
        myelin.fork("parent", "refused", 300, 800, model=sensing(events_delay=5), **FAST)


def test_an_own_cell_stays_refractory_when_it_gains_feedback(cli):
    def brain(equations, refractory=50):
        model = myelin.Model()
        cell = model.cell("c", equations, threshold="v > 1", reset="v = 0", refractory=refractory)
        model.probe(model.module("m").population("p", 1, cell))
        return model

    plain = "dv/dt = (2 - v)/10 : unless refractory"
    adapting = "dv/dt = (2 - v - z)/10 : unless refractory; dz/dt = (0.1*v - z)/50"
    myelin.run(brain(plain), "parent", 20, **FAST)
    myelin.fork("parent", "fork", 20, 100, model=brain(adapting), **FAST)
    assert 20 + np.argmax(potentials("fork") > 0) == 56
    with pytest.raises(myelin.InputError, match="refractory in another way"):
        myelin.fork("parent", "refused", 20, 100, model=brain(plain, "v < 0.5"), **FAST)


def test_a_lesion_that_is_over_ends_no_other(cli):
    model = myelin.Model()
    module = model.module("m", interventions={"deadline": 0, "delay": 0})
    cells = module.population("p", 20, "IF_curr_exp", params={"i_offset": 1})
    with myelin.start(model, "parent", 5000, **STEPS) as job, job.connect() as run:
        run.silence(cells[:10], 100)
        run.silence(cells, 200, 300)
        run.step(5000)
    model.probe(cells[:1])
    myelin.fork("parent", "fork", 5000, 5100, model=model, **FAST)
    with myelin.connect("fork") as run:
        assert [(each.neurons, each.stop) for each in run.lesions()] == [(range(10), None)]


def test_a_reset_that_keeps_v_ends_refractory_periods(cli):
    model = myelin.Model(resets={"deadline": 0, "delay": 0})
    params = {"i_offset": 2, "tau_refrac": 50}
    model.probe(model.module("m").population("p", 1, "IF_curr_exp", params=params))
    with myelin.start(model, "held", 100, **STEPS) as job, job.connect() as run:
        run.reset(20, keep="v")
        run.step(100)
    assert potentials("held")[19] == -65 and potentials("held")[20] == pytest.approx(-63.05, abs=0.01)
