"""Freezing, scaling and setting projections, through every command that computes a run again."""

import itertools
import shutil

import myelin
import numpy as np
import pytest

STATIC, STDP, TSODYKS, LISTED = range(4)
AT_ONCE = {"deadline": 0, "delay": 0}


def brain(sources=40, outdegree=30, interventions=AT_ONCE):
    model = myelin.Model(seed=5)
    eye = model.module("eye").population(
        "cells", sources, "SpikeSourcePoisson", params={"rate": 1200 / sources}
    )
    module = model.module("v1", interventions=interventions)
    cells = module.population("cells", 64, "IF_curr_exp", params={"i_offset": myelin.uniform(0.7, 1)})
    drawn = {"weight": myelin.uniform(0.01, 0.03), "delay": myelin.uniform(2, 4)}
    for rule in (
        None,
        myelin.stdp(w_max=0.04, delay_is="dendritic"),
        myelin.tsodyks(U=myelin.uniform(0.1, 0.9)),
    ):
        model.project(eye, cells, myelin.fixed_outdegree(outdegree), plasticity=rule, **drawn)
    model.project(
        eye, cells, myelin.listed([0, 0, 0, 3], [60, 60, 2, 1], [0.5, -1e-6, 0.1, 0.2], [2, 2, 9, 3])
    )
    model.probe(cells, "v")
    return model


def potentials(folder, start):
    with myelin.connect(folder) as run:
        return np.vstack([batch.values[0] for batch in run.probes(start=start)])


def test_weights_are_read_as_they_were_set_however_the_run_is_split(cli):
    model = brain(interventions={"deadline": 0, "delay": 3})
    rng = np.random.default_rng(1)
    given = {each: rng.uniform(0, 0.04, len(model.synapses(each))) for each in (STATIC, STDP, LISTED)}
    given[STATIC] -= 0.01
    with myelin.start(model, "run", 400, pace="lockstep") as job, job.connect() as run:
        run.step(100)
        for index, weights in given.items():
            assert run.set_projection(index, 100, weights=weights, learning=False).result() == "accepted"
        for index in range(4):
            run.set_projection(index, 200, scale=0.5)
        run.set_projection(-1, 200, weights=[7, 8], synapses=[3, 0])
        run.set_projection(STDP, 300, learning=True)
        run.step(300)
    with myelin.connect(myelin.replay("run", "again", split="v1=2")) as run:
        assert np.array_equal(run.synapses(STATIC, at=103).weight, model.synapses(STATIC).weight)
        for index, weights in given.items():
            halved = weights / 2
            if index == LISTED:
                halved[[3, 0]] = 7, 8
            np.testing.assert_allclose(run.synapses(index, at=303).weight, halved, atol=1e-8)
            np.testing.assert_allclose(run.synapses(index, at=104).weight, weights, atol=1e-8)
        assert np.mean(abs(run.synapses(STDP).weight - given[STDP] / 2) > 1e-6) > 0.5
        np.testing.assert_allclose(run.synapses(TSODYKS).weight, model.synapses(TSODYKS).weight / 2)
        assert list(run.interventions())[-1] == ("v1", 300, "accepted", "set_projection 1 learning=true")
        assert run.lesions() == []
    assert np.array_equal(potentials("again", 0), potentials("run", 0))
    exported = [float(row["weight"]) for row in cli.rows("run", "synapses") if row["projection"] == "0"]
    np.testing.assert_allclose(exported, given[STATIC] / 2, atol=1e-8)


def test_changes_within_a_sweep_of_pages_survive_a_resume_and_a_fork(cli, tmp_path):
    def experiment(folder, ticks):
        with (
            myelin.start(brain(4000, 50), folder, ticks, pace="lockstep", split="off") as job,
            job.connect() as run,
        ):
            run.set_projection(STATIC, 3000, weights=np.linspace(-0.01, 0.03, 200_000))
            run.set_projection(TSODYKS, 4000, weights=np.linspace(0, 0.05, 200_000))
            for tick in range(3940, 4100, 25):
                run.set_projection(STDP, tick, scale=0.95, learning=tick % 2 == 1)
                run.set_projection(TSODYKS, tick, scale=1.1)
                run.set_projection(STATIC, tick, scale=1.1)
            run.step(ticks)

    experiment("whole", 4800)
    experiment("run", 4600)
    assert len(list(tmp_path.glob("run/nodes/*/*/pages/*/*"))) >= 10
    assert "rebuilt from each holder's disk" in cli("verify", "run", "--rebuild").stdout
    myelin.fork("run", "fork", 4500, 4800, pace=False)
    with myelin.start_resume("run", 4800) as job, job.connect() as run:
        run.step(200)
    for folder in ("fork", "run"):
        assert np.array_equal(potentials(folder, 4600), potentials("whole", 4600))


def test_a_fork_tests_what_was_learnt_without_a_client():
    myelin.run(brain(), "run", 500, pace=False)
    changes = [(STDP, 400, {"learning": False, "scale": 0.5}), (STATIC, 450, {"weights": -0.25})]
    with myelin.connect(myelin.fork("run", "fork", 400, 900, pace=False, set_projection=changes)) as run:
        np.testing.assert_allclose(
            run.synapses(STDP).weight, run.synapses(STDP, at=400).weight / 2, atol=1e-8
        )
        assert np.all(run.synapses(STATIC).weight == -0.25)
    with pytest.raises(myelin.InputError, match="takes learning=true"):
        myelin.fork("run", "slip", 400, 900, set_projection=[(STDP, 400, {"weight": 0})])


def test_a_change_that_changes_nothing_leaves_every_bit():
    with myelin.start(brain(), "run", 300, pace="lockstep") as job, job.connect() as run:
        for index in range(4):
            run.set_projection(index, 100, scale=1, learning=index == STDP)
        run.step(300)
    assert np.array_equal(potentials("run", 0), potentials(myelin.run(brain(), "plain", 300, pace=False), 0))


def test_slips_are_refused_and_log_nothing():
    with myelin.start(brain(), "run", 10, pace="lockstep") as job, job.connect() as run:
        for index, keys, cause in [
            (4, {"scale": 1}, "no projection 4"),
            (STATIC, {}, "nothing to set"),
            (STATIC, {"learning": True}, "no rule to learn by"),
            (STDP, {"learning": "off"}, "True or False"),
            (STATIC, {"scale": -1}, "scale must be from 0"),
            (STATIC, {"scale": [1, 2]}, "one number"),
            (STATIC, {"scale": np.nan}, "scale must be from 0"),
            (STATIC, {"scale": 2, "weights": 1}, "not both"),
            (STATIC, {"weights": [1, 2]}, "one for each of the 1200 synapses"),
            (STATIC, {"weights": np.ones((40, 30))}, "flat sequence"),
            (STATIC, {"weights": np.nan}, "a weight must be from"),
            (STDP, {"weights": 0.05}, "from 0 to 0.04"),
            (TSODYKS, {"weights": -0.01}, "must be from 0 to"),
            (LISTED, {"weights": 1, "synapses": [4]}, "from 0 to 3"),
            (LISTED, {"weights": 1, "synapses": [1, 1]}, "each once"),
            (LISTED, {"scale": 2, "synapses": [1]}, "whole projection"),
        ]:
            with pytest.raises(myelin.InputError, match=cause):
                run.set_projection(index, 5, **keys)
        run.step(10)
        assert list(run.interventions()) == []


@pytest.mark.parametrize("step", [1, 0.1])
def test_setting_one_synapse_costs_the_others_no_pair_in_their_dendrites(step):
    model = myelin.Model(seed=2, step=step)
    module = model.module("m", interventions=AT_ONCE)
    sources = module.population("in", 20, "SpikeSourcePoisson", params={"rate": 60})
    cells = module.population("out", 20, "IF_curr_exp", params={"i_offset": myelin.uniform(1, 2)})
    common = {"w_max": 1e-9, "delay_is": "dendritic"}  # too weak to move a spike
    rules = [
        myelin.stdp(A_plus=1e-3, A_minus=0, **common),
        myelin.stdp(A_plus=1e-3, A_minus=0, mu_plus=1, mu_minus=1, **common),
        myelin.dopamine(
            A_plus=1e-12, A_minus=0, tau_c=1, b=1, modulator={"from": "m.none", "delay": 1}, **common
        ),
    ]
    module.population("none", 1, "SpikeSourcePoisson", params={"rate": 0})
    for rule in rules:
        model.project(sources, cells, myelin.all_to_all(), weight=5e-10, delay=8, plasticity=rule)

    def learnt(folder, changes):
        with myelin.start(model, folder, 500, pace="lockstep") as job, job.connect() as run:
            for tick, index in itertools.product(changes, range(len(rules))):
                run.set_projection(index, tick, weights=5e-10, synapses=[0])
            run.step(500)
            return np.array([run.synapses(index).weight[1:] / 1e-9 for index in range(len(rules))])

    plain = learnt("plain", [])
    assert np.all(abs(plain - 0.5).mean(axis=1) > 0.01)
    np.testing.assert_allclose(learnt("changed", range(5, 450, 5)), plain, atol=2e-5, rtol=0)


def test_the_first_weights_are_exported_without_any_node(cli):
    model = myelin.Model()
    cells = model.module("m", interventions=AT_ONCE).population("cells", 2, "IF_curr_exp")
    model.project(cells, cells, myelin.one_to_one(), weight=0.5, delay=1)
    shutil.rmtree(myelin.run(model, "run", 10, pace=False) / "nodes")
    assert cli("export", "run", "synapses", "--at", 0).stdout.split()[1:] == ["0,0,0,0.5,1", "0,1,1,0.5,1"]
