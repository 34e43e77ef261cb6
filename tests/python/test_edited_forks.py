"""A fork with an edited model goes on with its parent's state."""

import re

import myelin
import numpy as np
import pytest
from harness import REPOSITORY

AT, END = 4410, 4700
LOCKSTEP = {"pace": "lockstep", "threads": 1}


def brain(*edits):
    """`idle` and all that touches it come first, so that its removal shifts every index."""
    model = myelin.Model(seed=3)
    cell = model.cell(
        "adapting",
        "dv/dt = (I - v)/10 + 0.3*xi : unless refractory; dth/dt = -th/2e4",
        threshold="v > 1 + th",
        reset="v = 0; th += 0.002",
        refractory=3,
        receptors={"jump": "v"},
    )
    rule = model.synapse(
        "own", "dx/dt = -x/20", on_pre="post += w*(rand() < 0.7); x += 1", on_post="w += 1e-4*x"
    )
    idle = None if "without idle" in edits else model.module("idle").population("p", 10, "IF_curr_exp")
    eye = model.module("eye").population("rods", 40, "SpikeSourcePoisson", params={"rate": 20}, record=False)
    v1 = model.module("v1", interventions={"deadline": 0, "delay": 4})
    rest = -60 if "rest" in edits else -65
    plain = v1.population(
        "plain", 60, "IF_cond_exp", params={"tau_m": myelin.uniform(15, 25), "v_rest": rest}
    )
    own = model.module("motor", step=0.5).population("own", 20, cell)
    if idle:
        model.poisson(idle, rate=3000, weight=0.1)
        model.project(eye, idle, myelin.fixed_outdegree(3), weight=0.1, delay=1)
        model.project(eye, plain, myelin.fixed_outdegree(1), weight=0, delay=1)  # it shortens the link
        model.actuator("idle", idle, tau=5)
    stdp = myelin.stdp(w_max=0.004, delay_is="axonal", A_plus=0.02 if "faster" in edits else 0.01)
    plasticity = None if "frozen" in edits else stdp
    model.project(
        eye,
        plain,
        myelin.fixed_outdegree(20),
        weight=0.002,
        delay=9 if "one delay" in edits else myelin.uniform(9, 30),
        plasticity=plasticity,
    )
    model.project(plain, own, myelin.probability(0.3), weight=0.05, delay=12, plasticity=rule)
    model.project(own, plain, myelin.fixed_outdegree(10), weight=myelin.normal(0.002, 0.0005), delay=7)
    model.poisson(plain, rate=1000, weight=0.002)
    if "more" in edits:
        arm = model.module("arm").population("p", 10, "IF_curr_delta")
        model.project(plain, arm, myelin.all_to_all(), weight=1, delay=2)
        model.sensor("touch", arm, deadline=0, delay=1)
        model.actuator("arm", arm, tau=5)
        model.probe(own, "th")
    model.sensor("light", eye, kind="rate", channels=2, deadline=0, delay=5)
    model.sensor("push", own, deadline=0, delay=3)
    model.actuator("wheels", own, channels=2, tau=50)
    model.probe(plain[:3])
    return model


def drive(run, until):
    while (tick := run.tick()) < until:
        run.step(min(10 - tick % 10, until - tick), {"light": [tick // 10 % 7 * 5, 10], "push": [0.5]})


def seen(folder, start=AT):
    with myelin.connect(folder) as run:
        names = np.array([module.name for module in run.info.modules])
        spikes = [
            row
            for batch in run.spikes(["v1", "motor"], start=start)
            for row in zip(batch.tick, names[batch.module], batch.neuron, batch.step, strict=True)
        ]
        probe = len(run.info.probes) - 1
        values = [batch.values[probe] for batch in run.probes(["v1"], start=start)]
        wheels = [
            batch.values[len(run.info.actuators) - 1] for batch in run.actuators(["motor"], start=start)
        ]
        last = len(run.info.projections) - ("arm" in names)
        weights = [run.synapses(index).weight.tolist() for index in range(last - 3, last)]
        return spikes, np.concatenate(values).tolist(), np.concatenate(wheels).tolist(), weights


@pytest.fixture
def parent(cli, request):
    """A lesion, a scale and a parameter are in its state at AT, and another change is under way."""
    model = brain(*getattr(request, "param", ()))
    with myelin.start(model, "parent", END, split="v1=2", **LOCKSTEP) as job, job.connect() as run:
        run.silence("v1.plain[50:]", 100, AT + 100)
        run.set("v1.plain[:5]", 200, i_offset=0.1)
        run.set_projection(4, 300, scale=1.5)
        run.set_projection(2, AT - 2, scale=0.9)
        drive(run, END)
    return "parent"


def fork(parent, out, model, at=AT, **options):
    with (
        myelin.start_fork(parent, out, at, END, model=model, **LOCKSTEP, **options) as job,
        job.connect() as run,
    ):
        assert run.tick() == at
        drive(run, END)
        return run.info


def test_what_an_edit_does_not_touch_has_the_parents_bits(parent, cli):
    expected = seen(parent)
    assert len(expected[0]) > 300
    assert fork(parent, "same", brain()).fork.edited_at is None
    assert seen("same", 0) == seen(parent, 0)

    info = fork(parent, "edited", brain("without idle", "more"))
    assert (info.first_tick, info.fork.edited_at) == (AT, AT)
    assert info.fork.afresh == "module arm; sensor touch; actuator arm; projection 3 (v1.plain to arm.p)"
    assert seen("edited", 0) == expected
    with myelin.connect("edited") as run:
        assert next(iter(run.probes(["motor"]))).values[0][0].min() > 0.01
        assert sum(len(batch.tick) for batch in run.spikes(["arm"])) > 10
        assert [(each.neurons, each.stop) for each in run.lesions()] == [(range(50, 60), AT + 104)]

    assert seen(myelin.replay("edited", "again", END, threads=1)) == expected
    # While spikes of the first parent are still under way. The second edit brings the short link back.
    fork("edited", "plain", None, at=AT + 3)
    fork("edited", "back", brain(), at=AT + 3)
    assert seen("plain") == expected and seen("back") == seen(parent, AT + 3)
    with myelin.start_resume("edited", END + 20) as job, job.connect() as run:
        drive(run, END + 20)
        assert run.saved() == END + 20
    cli("verify", "edited", "--rebuild")
    cli("gather", "edited", "--out", "gathered")
    assert seen(myelin.replay("gathered", "once more", END, threads=1))[0] == expected[0]


@pytest.mark.parametrize("parent", [["one delay"]], indirect=True)
def test_another_rule_keeps_the_weights_and_other_parameters_the_potentials(parent):
    def state(folder, at):
        with myelin.connect(folder) as run:
            return run.synapses(2, at=at), next(iter(run.probes(start=at))).values[0][0]

    assert state(parent, AT)[0].weight.std() > 1e-4
    assert (
        fork(parent, "faster", brain("one delay", "faster")).fork.afresh
        == "the traces of projection 2 (eye.rods to v1.plain)"
    )
    assert fork("faster", "frozen", brain("one delay", "frozen", "rest"), at=AT + 1).fork.afresh == ""
    # The parent's scale is under way until AT + 2.
    for origin, at, folder, tick, scale in [
        (parent, AT, "faster", AT, 1),
        ("faster", AT + 1, "frozen", END, 0.9),
    ]:
        learnt, potentials = state(origin, at)
        with myelin.connect(folder) as run:
            kept = run.synapses(2, at=tick)
            order = np.lexsort([kept.weight, kept.delay, kept.target, kept.source])
            own = np.lexsort([learnt.weight, learnt.delay, learnt.target, learnt.source])
            np.testing.assert_array_equal(kept.target[order], learnt.target[own])
            np.testing.assert_allclose(kept.weight[order], scale * learnt.weight[own], atol=1e-7)
            np.testing.assert_allclose(next(iter(run.probes())).values[0][0], potentials, atol=0.5)


def test_any_fork_can_be_lesioned_frozen_or_reset(parent):
    changes = {
        "silence": [("motor", AT + 50)],
        "set_projection": [(3, AT, {"learning": False})],
        "reset": AT + 100,
    }
    myelin.fork(parent, "lesioned", AT, END, pace=False, threads=1, **changes)
    with myelin.connect("lesioned") as run:
        ticks = np.concatenate([batch.tick for batch in run.spikes(["motor"])])
        assert ticks.min() >= AT and AT + 40 < ticks.max() < AT + 50
        np.testing.assert_array_equal(run.synapses(3).weight, run.synapses(3, at=AT).weight)
        assert next(iter(run.actuators(["motor"], start=AT + 100))).values[1].max() == 0
    with (
        myelin.start_fork(parent, "live", AT, END, interventions=True, **LOCKSTEP) as job,
        job.connect() as run,
    ):
        run.silence("motor", AT + 50)
        drive(run, END)
    assert max(tick for tick, module, *_ in seen("live")[0] if module == "motor") in range(AT + 40, AT + 50)


def test_a_paced_one_times_only_its_own_ticks(parent, cli):
    myelin.fork(parent, "paced", AT, AT + 100, model=brain("more"), threads=1)
    assert all(int(row["tick"]) >= AT for row in cli.rows("paced", "overruns"))
    assert {tick for tick, *_ in seen("paced", 0)[0]} <= set(range(AT, AT + 100))


def steered(probed):
    model = myelin.Model(seed=1)
    cells = model.module("motor").population("cells", 20, "IF_curr_exp", params={"i_offset": 1.5})
    model.sensor("range", cells, channels=2, deadline=10, delay=20)
    model.actuator("wheels", cells, channels=2, tau=30)
    if probed:
        model.probe(cells[:1])
    return model


def test_its_actuators_give_the_tick_that_is_due_and_none_from_before_it(cli):
    myelin.run(steered(False), "parent", 120, pace=False, threads=1)
    with (
        myelin.start_fork("parent", "fork", 120, 150, model=steered(True), **LOCKSTEP) as job,
        job.connect() as run,
    ):
        wheels = run.actuator("wheels")
        with pytest.raises(TimeoutError):
            wheels.now(timeout=0.2)
        for due in (129, 139, 149):
            run.step(10, {"range": [0, 0]})
            assert wheels.now()[0] == due
        with pytest.raises(myelin.InputError, match="the run has ticks 120 to 149, and not 119"):
            wheels.at(119, timeout=30)


def test_the_rover_drives_it_to_its_end_in_lockstep(cli):
    myelin.run(steered(False), "parent", 129, rover=True, **LOCKSTEP)
    myelin.fork("parent", "fork", 129, 300, model=steered(True), rover=True, **LOCKSTEP)
    with myelin.connect("fork") as run:
        assert run.saved() == 300


def test_an_edit_that_would_lose_state_is_refused_with_its_cause(parent, cli):
    larger = myelin.Model()
    larger.module("v1").population("plain", 61, "IF_cond_exp")
    with pytest.raises(myelin.InputError, match=r'module "v1" has other populations, sizes'):
        myelin.fork(parent, "larger", AT, END, model=larger)
    with pytest.raises(myelin.InputError, match="--split cannot change the parts"):
        myelin.fork(parent, "cut", AT, END, model=brain("more"), split="off")
    assert not (cli.folder / "larger").exists() and not (cli.folder / "cut").exists()


def steady(rule, delay):
    """The cell's v shows each tick's input from 20 sources that always fire."""
    model = myelin.Model()
    ticks = [list(range(100))] * 20
    sources = model.module("s").population("s", 20, "SpikeSourceArray", params={"spike_ticks": ticks})
    params = {"v_rest": 0, "v_reset": -1, "v_thresh": 1e8, "tau_m": 1e-3}
    cell = model.module("t").population("p", 1, "IF_curr_delta", params=params, initial={"v": 0})
    rules = {
        "static": None,
        "stdp": myelin.stdp(w_max=2, delay_is="axonal"),
        "slower": myelin.stdp(w_max=2, delay_is="axonal", tau_plus=30),
        "own": model.synapse("own", on_pre="post += w"),
        "tsodyks": myelin.tsodyks(),
    }
    model.project(sources, cell, myelin.all_to_all(), weight=1, delay=delay, plasticity=rules[rule])
    model.probe(cell, "v")
    return model


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("stdp", "static"),
        ("static", "stdp"),
        ("stdp", "slower"),
        ("static", "own"),
        ("own", "static"),
        ("own", "stdp"),
        ("tsodyks", "static"),
    ],
)
def test_another_rule_loses_no_spike_under_way_or_is_refused(cli, before, after):
    options = {"pace": False, "threads": 1}
    several = myelin.uniform(2, 10)
    myelin.run(steady(before, several), "several", 50, **options)
    with pytest.raises(myelin.InputError, match=r"projection 0 \(s.s to t.p\) has several delays"):
        myelin.fork("several", "refused", 50, 62, model=steady(after, several), **options)
    assert not (cli.folder / "refused").exists()

    myelin.run(steady(before, 10), "one", 50, **options)
    with myelin.connect(myelin.fork("one", "fork", 50, 62, model=steady(after, 10), **options)) as run:
        inputs = np.concatenate([batch.values[0] for batch in run.probes()])[:, 0]
    np.testing.assert_allclose(inputs, [20] * 12, atol=0.01)


def test_the_manuals_examples_run_in_order(cli, capsys):
    page = (REPOSITORY / "docs/guide/edited-forks.md").read_text()
    exec("\n".join(re.findall(r"```python\n(.*?)```", page, re.S)), {})
    assert capsys.readouterr().out == "module arm; actuator reach; projection 1 (v1.cells to arm.cells)\n"
