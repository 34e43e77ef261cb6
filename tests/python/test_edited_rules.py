"""A fork that changes a projection's rule delivers each spike that is under way on it, and only once."""

import myelin
import numpy as np
import pytest

AT, END = 50, 58
QUICK = {"pace": False, "threads": 1}
CELLS = {"v_rest": 0, "v_reset": -1, "v_thresh": 1e8, "tau_m": 2, "tau_syn_E": 1}
# The second has feedback, and so is computed in double precision.
EQUATIONS = {
    "leaky": "dv/dt = g - v/2; dg/dt = -g",
    "adapting": "dv/dt = g - v/2 - u; du/dt = (v/10 - u)/5; dg/dt = -g",
}
# Each module of targets: its kind of cell, its step, and whether the sources are in it too.
TARGETS = {
    "far": ("IF_curr_exp", 1, False),
    "near": ("IF_curr_exp", 1, True),
    "alpha": ("IF_curr_alpha", 1, True),
    "fine_far": ("IF_curr_exp", 0.5, False),
    "fine_near": ("IF_curr_exp", 0.5, True),
    "own_far": ("leaky", 0.5, False),
    "own_near": ("adapting", 0.5, True),
}


def brain(rule):
    """No target fires, so every rule sends the declared weights."""
    model = myelin.Model(seed=1)
    plasticity = {
        "static": lambda: None,
        "stdp": lambda: myelin.stdp(w_max=2, delay_is="axonal"),
        "slower": lambda: myelin.stdp(w_max=2, delay_is="axonal", tau_plus=30),
        "tsodyks": lambda: myelin.tsodyks(U=1, tau_rec=0.1, tau_facil=0, tau_psc=0),
        "own": lambda: model.synapse("own", on_pre="post += w"),
    }[rule]()
    beside = myelin.stdp(w_max=2, delay_is="axonal")
    for cell, equations in EQUATIONS.items():
        model.cell(cell, equations, receptors={"only": "g"})
    for name, (cell, step, is_near) in TARGETS.items():
        module = model.module(name, step=step)
        targets = module.population("p", 3, cell, params={} if cell in EQUATIONS else CELLS, initial={"v": 0})
        home = module if is_near else model.module(name + "_sources", step=step)
        sources = home.population("s", 40, "SpikeSourcePoisson", params={"rate": 400})
        weights = myelin.uniform(0.5, 1) if name == "far" else 1
        model.project(
            sources[::2], targets, myelin.all_to_all(), weight=weights, delay=6, plasticity=plasticity
        )
        if name == "far":
            model.project(sources, targets[:1], myelin.all_to_all(), weight=1, delay=6, plasticity=beside)
        model.probe(targets, "v")
    return model


def potentials(folder):
    with myelin.connect(folder) as run:
        return {
            name: np.concatenate([batch.values[index] for batch in run.probes([name], start=AT)])
            for index, name in enumerate(TARGETS)
        }


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("stdp", "slower"),
        ("static", "stdp"),
        ("static", "own"),
        ("own", "stdp"),
        ("own", "static"),
        ("stdp", "static"),
        ("stdp", "tsodyks"),
        ("tsodyks", "static"),
        ("tsodyks", "stdp"),
    ],
)
def test_cells_that_add_their_input_a_step_later_lose_none(cli, before, after):
    expected = potentials(myelin.run(brain(before), "parent", END, **QUICK))
    found = potentials(myelin.fork("parent", "fork", AT, END, model=brain(after), **QUICK))
    for name in TARGETS:
        assert expected[name].min() > 1
        np.testing.assert_allclose(found[name], expected[name], rtol=5e-3, err_msg=name)


def test_a_second_rule_at_the_same_tick_is_refused(cli):
    expected = potentials(myelin.run(brain("static"), "parent", END, **QUICK))
    myelin.fork("parent", "first", AT, END, model=brain("own"), **QUICK)
    myelin.fork("first", "edited_again", AT, END, interventions=True, **QUICK)
    for parent in ("first", "edited_again"):
        with pytest.raises(myelin.InputError, match="got a new rule at that very tick"):
            myelin.fork(parent, "second", AT, END, model=brain("static"), **QUICK)
    myelin.fork("first", "later", AT + 1, END, model=brain("static"), **QUICK)
    with myelin.connect("later") as run:
        last = np.concatenate([batch.values[1] for batch in run.probes(["near"])])[-1]
    np.testing.assert_allclose(last, expected["near"][-1], rtol=5e-3)


def neighbours(rule):
    """The edit reaches only `edited`. The other cells of its module fire, and learn by every kind of rule."""
    model = myelin.Model(seed=2)
    module = model.module("m", interventions={"deadline": 0, "delay": 0})
    sources = module.population("s", 30, "SpikeSourcePoisson", params={"rate": 200})
    edited, others = (module.population(name, 20, "IF_curr_exp") for name in ("edited", "others"))
    rules = [
        myelin.stdp(w_max=0.5, delay_is="dendritic"),
        myelin.tsodyks(U=myelin.uniform(0.3, 0.6)),
        model.synapse("own", "dx/dt = -x/20", on_pre="post += w; x += 1", on_post="w += 1e-3*x"),
    ]
    for each in rules:
        model.project(
            sources, others, myelin.all_to_all(), weight=0.1, delay=myelin.uniform(1, 4), plasticity=each
        )
    model.project(sources, edited, myelin.all_to_all(), weight=0.1, delay=1, plasticity=rule)
    model.probe(others, "v")
    return model


def test_the_other_projections_of_the_module_keep_their_bits(cli):
    def seen(folder):
        with myelin.connect(folder) as run:
            values = np.concatenate([batch.values[0] for batch in run.probes(start=AT)])
            return values.tolist(), [run.synapses(index).weight.tolist() for index in range(3)]

    myelin.run(neighbours(None), "first", 1, **QUICK)
    changes = [(0, 20, {"learning": False}), (1, 20, {"scale": 1.5}), (2, 30, {"scale": 0.9})]
    myelin.fork("first", "parent", 0, 2 * END, set_projection=changes, **QUICK)
    rule = myelin.stdp(w_max=1, delay_is="axonal")
    myelin.fork("parent", "fork", AT, 2 * END, model=neighbours(rule), **QUICK)
    assert seen("fork") == seen("parent")
