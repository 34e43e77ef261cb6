"""Rules of plasticity, and their weights, from Python."""

import dataclasses

import myelin
import numpy as np
import pytest


def rewarded(**sensor):
    """Two motor cells that fire just after their inputs, and a level of reward for each."""
    model = myelin.Model(seed=3)
    eye = model.module("eye").population("cells", 10, "SpikeSourcePoisson", params={"rate": 40})
    motor = model.module("motor", interventions={"deadline": 0, "delay": 0})
    cells = motor.population("cells", 2, "IF_curr_delta")
    model.project(eye, cells, myelin.all_to_all(), weight=6, delay=2)
    rule = myelin.dopamine(w_max=1, A_plus=1e-4, A_minus=0, delay_is="axonal", modulator={"sensor": "reward"})
    model.project(eye, cells, myelin.all_to_all(), weight=0.5, delay=1, plasticity=rule)
    model.sensor("reward", channels=2, deadline=0, delay=1, **sensor)
    return model


def same(ours, theirs):
    return all(np.array_equal(getattr(ours, name), getattr(theirs, name)) for name in vars(ours))


def test_a_signed_level_teaches_each_part_in_lock_step(cli):
    model = rewarded(gain=0.5)
    seen = {}
    with myelin.start(model, "run", 10**6, pace="lockstep") as job, job.connect() as run:
        assert run.info.sensors[0].kind == "level"
        assert [each.plasticity for each in run.info.projections] == [None, "dopamine"]
        assert same(run.synapses(1), model.synapses(1))
        run.step(101, {"reward": [0, 0]})
        assert same(run.synapses(1), model.synapses(1))
        for _ in range(20):
            run.step(7, {"reward": [1, -1]})
            seen[run.tick()] = run.synapses(1)
        run.silence("motor.cells[0:1]", run.tick())
        run.step(300, {"reward": [1, -1]})
        seen[run.tick()] = last = run.synapses(-1)
    assert np.all(last.weight[last.target == 0] > 0.5) and np.all(last.weight[last.target == 1] < 0.5)

    with myelin.connect(myelin.replay("run", "again", split="motor=2")) as again:
        for tick in sorted(seen, key=lambda tick: tick % 5):
            assert same(again.synapses(1, at=tick), seen[tick])
        assert same(again.synapses(0, at=5), model.synapses(0))
    rows = [row for row in cli.rows("run", "synapses") if row["projection"] == "1"]
    np.testing.assert_array_equal(np.array([row["weight"] for row in rows], np.float32), last.weight)


def test_a_level_drives_no_cell():
    spikes = []
    for level in (0, 1000):
        model = myelin.Model()
        cells = model.module("m").population("cells", 2, "IF_curr_exp", params={"i_offset": 1})
        silent = model.module("n").population("cells", 1, "IF_curr_exp")
        rule = myelin.dopamine(w_max=1, delay_is="axonal", modulator={"sensor": "reward"})
        model.project(silent, cells, myelin.all_to_all(), weight=0.5, delay=1, plasticity=rule)
        model.sensor("reward", cells, deadline=0, delay=1)
        with myelin.start(model, f"run{level}", 100, pace="lockstep") as job, job.connect() as run:
            run.step(100, {"reward": [level]})
            spikes.append(np.concatenate([batch.tick for batch in run.spikes()]).tolist())
    assert spikes[0] == spikes[1] != []


def test_learnt_synapses_can_begin_another_model():
    def brain(connect, **keys):
        model = myelin.Model()
        eye = model.module("eye").population("cells", 30, "SpikeSourcePoisson", params={"rate": 50})
        cells = model.module("v1").population("cells", 20, "IF_curr_exp", params={"i_offset": 1})
        rule = myelin.stdp(w_max=0.07, w_min=0.01, A_plus=0.3, A_minus=0.3, delay_is="axonal")
        model.project(eye, cells, connect, plasticity=rule, **keys)
        return model

    first = brain(myelin.fixed_outdegree(10), weight=myelin.normal(0.04, 0.05), delay=myelin.uniform(1, 4))
    with myelin.connect(myelin.run(first, "run", 2000, pace=False)) as run:
        assert same(run.synapses(0, at=0), first.synapses(0))
        learnt = run.synapses(0)
    np.testing.assert_allclose([learnt.weight.min(), learnt.weight.max()], [0.01, 0.07], rtol=1e-4)
    again = brain(learnt).synapses(0)
    np.testing.assert_allclose(again.weight, learnt.weight, rtol=1e-5)
    assert same(dataclasses.replace(again, weight=learnt.weight), learnt)


def test_each_rule_is_written_as_the_model_file_has_it():
    model = myelin.Model()
    cells = model.module("m").population("cells", 4, "IF_curr_exp")
    for rule in (myelin.tsodyks(U=0.1), myelin.teacher(w_max=1, teacher={"from": cells[:2], "delay": 3})):
        model.project(cells, cells, myelin.one_to_one(), weight=0.5, delay=1, plasticity=rule)
    myelin.check(model)
    model.project(
        cells, cells, "one_to_one", weight=2, delay=1, plasticity=myelin.stdp(w_max=1, delay_is="axonal")
    )
    with pytest.raises(myelin.InputError, match=r'from "m.cells.*initial weight 2 is not between'):
        myelin.check(model)


def test_bad_requests_leave_the_connection_usable():
    with myelin.connect(myelin.run(rewarded(), "run", 50, pace=False)) as run:
        for projection, at, cause in [(2, None, "no projection 2"), (1, 51, "0 to 50"), (0, 51, "0 to 50")]:
            with pytest.raises(myelin.InputError, match=cause):
                run.synapses(projection, at)
        assert len(run.synapses(1, 50)) == 20
    with pytest.raises(myelin.RunError, match="closed"):
        run.synapses(1)


def test_one_level_teaches_several_modules():
    model = rewarded()
    cells = model.module("other").population("cells", 40, "IF_curr_delta", params={"i_offset": 1})
    rule = myelin.dopamine(w_max=1, A_plus=1e-4, A_minus=0, delay_is="axonal", modulator={"sensor": "reward"})
    model.project("eye", cells, myelin.all_to_all(), weight=0.5, delay=1, plasticity=rule)
    myelin.check(model)
    with myelin.start(model, "run", 400, pace="lockstep", split="other=2") as job, job.connect() as run:
        run.step(400, {"reward": [1, -1]})
        for index, half in [(1, 1), (2, 20)]:
            learnt = run.synapses(index)
            assert np.array_equal(np.sign(learnt.weight - 0.5), np.where(learnt.target < half, 1, -1))
    model.project("eye", cells[:3], myelin.all_to_all(), weight=0.5, delay=1, plasticity=rule)
    with pytest.raises(myelin.InputError, match="must divide this projection's 3 targets"):
        myelin.check(model)
