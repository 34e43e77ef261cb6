"""Scattered cells as a group, and cells by id and label."""

import re

import myelin
import numpy as np
import pytest
from harness import REPOSITORY

SOME = [0, 1, 2, 17, 40, 41, 77, 99]
TICKS = 80


def brain(scattered):
    """Otherwise each of the cells has its own tables. Noise is drawn by cell, so that has one for all."""
    model = myelin.Model(seed=2)
    module = model.module("m", step=0.5, interventions={"deadline": 0, "delay": 0})
    sources = module.population("sources", 100, "SpikeSourceArray")
    cells = module.population("cells", 100, "IF_curr_exp")
    model.poisson(cells[SOME] if scattered else cells, rate=500, weight=0.2)
    model.noise(cells[SOME] if scattered else cells, sd=0.5)
    for group in [cells[SOME]] if scattered else [cells[index] for index in SOME]:
        name, channels = str(group.neurons[0]), len(group) // 2 or 1
        model.current(group, 0.3, start=10)
        model.sensor(f"push{name}", group, channels=channels, deadline=0, delay=1)
        model.sensor(f"fire{name}", sources[list(group.neurons)], kind="spikes", deadline=0, delay=1)
        model.actuator(f"rate{name}", group, channels=channels, tau=5)
        model.actuator(f"v{name}", group, channels=channels, variable="v")
    model.probe(cells[SOME] if scattered else cells)
    model.probe(cells[3::50])
    return model


def together(run):
    run.silence("m.cells[[1, 77]]", 60)
    run.step(TICKS, {"push0": [0, 1, 2, 3], "fire0": [3, 7]})


def apart(run):
    run.silence("m.cells", 60, neurons=[1, 77])
    pushes = {f"push{index}": [place // 2] for place, index in enumerate(SOME)}
    run.step(TICKS, pushes | {"fire17": [0], "fire99": [0]})


def test_they_act_as_each_cell_would_alone():
    (ours,), (theirs,) = (
        myelin.trials(brain(each), TICKS, variants=[together if each else apart]) for each in (True, False)
    )
    np.testing.assert_array_equal(ours.probes[0], theirs.probes[0][:, SOME])
    assert (ours.probes[1] == -65).all() and ours.info.probed(1) == [("cells", 3), ("cells", 53)]
    chosen = np.isin(theirs.spikes.neuron % 100, SOME)
    np.testing.assert_array_equal(ours.spikes.neuron, theirs.spikes.neuron[chosen])
    assert set(ours.spikes.neuron[ours.spikes.neuron < 100]) == {17, 99}
    for kind in ("rate", "v"):
        single = np.hstack([theirs.actuators[f"{kind}{index}"] for index in SOME])
        np.testing.assert_allclose(
            ours.actuators[f"{kind}0"], single.reshape(TICKS, 4, 2).mean(axis=2), rtol=1e-6
        )
    assert ours.actuators["rate0"][-1, 3] > 10


@pytest.mark.race
def test_a_run_in_parts_has_the_bits_of_a_trial(cli):
    (trial,) = myelin.trials(brain(True), TICKS, variants=[together])
    with myelin.start(brain(True), "run", TICKS, pace="lockstep", split=2) as job, job.connect() as run:
        together(run)
    with myelin.connect("run") as run:
        np.testing.assert_array_equal(
            np.concatenate([each.neuron for each in run.spikes()]), trial.spikes.neuron
        )
        np.testing.assert_array_equal(
            np.concatenate([each.values[0] for each in run.probes()]), trial.probes[0]
        )
    assert [int(row["neuron"]) for row in cli.rows("run", "probes")[:10]] == [*SOME, 3, 53]


def rewarded(cells, channels=1):
    modulator = {"from": cells, "delay": 2, "channels": channels}
    return myelin.dopamine(w_max=4, delay_is="axonal", A_plus=0.01, A_minus=0.01, modulator=modulator)


RULES = {
    "static": lambda third: None,
    "stdp": lambda third: myelin.stdp(w_max=4, delay_is="dendritic"),
    "dopamine": rewarded,
    "level": lambda third: {**rewarded(third), "modulator": {"sensor": "reward"}},
    "teacher": lambda third: myelin.teacher(w_max=4, teacher={"from": third, "delay": 2}, onset=2, peak=9),
    "tsodyks": lambda third: myelin.tsodyks(),
    "own": lambda third: "traced",
}
CHOSEN = [SOME, list(range(3, 99, 8)), [5, 6, 50, 98]]  # sources, targets, and those that modulate


def wired(rule, synapses=None):
    """With `synapses`, the chosen cells are populations of their own, and those are listed between them."""
    model = myelin.Model(seed=4, step=0.5)
    model.synapse("traced", "dr/dt = -r/20", on_pre="r += 1", on_post="w += 0.001*r")
    module = model.module("m", interventions={"deadline": 0, "delay": 0})
    groups, currents = [], np.linspace(1, 3, 100)
    for index, chosen in enumerate(CHOSEN):
        params = {"i_offset": currents if synapses is None else currents[chosen]}
        cells = module.population(f"p{index}", len(params["i_offset"]), "IF_curr_exp", params=params)
        groups.append(cells[chosen] if synapses is None else cells)
    drawn = {
        "connect": myelin.fixed_outdegree(9),
        "weight": myelin.uniform(0, 1),
        "delay": myelin.uniform(1, 3),
    }
    model.project(
        *groups[:2],
        **(drawn if synapses is None else {"connect": synapses}),
        plasticity=RULES[rule](groups[2]),
    )
    if rule == "level":
        model.sensor("reward", deadline=0, delay=1)
    model.probe(groups[1])
    if rule not in ("static", "tsodyks"):
        model.probe(0)
    return model


def train(run):
    run.set_projection(0, 50, synapses=[3, 40, 70], weights=[2, 3, 0])
    run.step(200, {"reward": [0.1]} if run.info.sensors else {})


@pytest.mark.parametrize("rule", RULES)
def test_a_projection_is_as_between_populations_of_those_cells(rule):
    synapses = wired(rule).synapses(0)
    assert np.bincount(synapses.source).tolist() == [9] * len(SOME) and synapses.target.max() == 11
    (ours,), (theirs,) = (
        myelin.trials(wired(rule, each), 200, variants=[train]) for each in (None, synapses)
    )
    for probe, values in theirs.probes.items():
        np.testing.assert_allclose(ours.probes[probe], values, atol=1e-3)
    if len(ours.probes) > 1:
        assert np.abs(ours.probes[1][45] - ours.probes[1][0]).max() > 1e-3


@pytest.mark.race
@pytest.mark.parametrize("rule", ["static", "teacher"])
def test_projections_keep_their_bits_in_parts_and_edited_forks(cli, rule):
    (trial,) = myelin.trials(wired(rule), 200, variants=[train])
    with myelin.start(wired(rule), "run", 200, pace="lockstep", split=3) as job, job.connect() as run:
        train(run)
    edited = wired(rule)
    edited.module("more").population("cells", 1, "IF_curr_exp")
    myelin.fork("run", "edited", 100, 200, model=edited, pace=False)
    for folder in ["run", "edited"]:
        with myelin.connect(folder) as run:
            for probe, values in trial.probes.items():
                read = np.concatenate([each.values[probe] for each in run.probes()])
                np.testing.assert_array_equal(read, values[run.info.first_tick :])
            np.testing.assert_array_equal(run.synapses(0).target, wired(rule).synapses(0).target)


def test_gaussian_takes_scattered_sources_at_their_places():
    model = myelin.Model()
    sheet = model.module("m").population("sheet", 100, "IF_curr_exp", shape=[10, 10])
    model.project(sheet[SOME], sheet, myelin.gaussian(1e-3, 1), weight=1, delay=1)
    assert model.synapses(0).target.tolist() == SOME


def labelled(model):
    ids = np.array([2**62 + each for each in range(6)], np.uint64)
    return model.module("m").population("p", 6, "IF_curr_exp", ids=ids, labels={"side": [*"lrllrr"]})


def test_cells_are_found_by_index_mask_id_and_label():
    cells = labelled(myelin.Model())
    assert str(cells[[1, -1]]) == "m.p[[1 5]]" == str(cells.where(side="r", id=[2**62 + 5, 2**62, 2**62 + 1]))
    assert cells[np.arange(6) > 3] == cells[4:] == cells.where(side="r")[1:]
    assert str(cells[1::2]) == "m.p[1:6:2]" and cells[1::2].label("side").tolist() == [*"rlr"]
    assert cells[2:].index_of([2**62 + 5, 2**62 + 2]).tolist() == [3, 0]


@pytest.mark.parametrize(
    ("slip", "cause"),
    [
        (lambda model, cells: cells[[3, 1]], "ascending"),
        (lambda model, cells: cells[[0.5]], "indices, or by a mask"),
        (lambda model, cells: cells.where(kind="x"), "has no label 'kind': it has side, id"),
        (lambda model, cells: cells.where(side=["l", "up"]), "has the side 'up'"),
        (lambda model, cells: cells.index_of([7]), "has the id 7"),
        (lambda model, cells: model.module("n").population("p", 2, "IF_curr_exp", ids=[1, 1]), "the same id"),
        (lambda model, cells: model.probe(cells[[]]), "is empty"),
        (lambda model, cells: model.probe("m.p[[1, 6]]"), 'from 0 to 5, not "6"'),
        (lambda model, cells: model.probe("m.p[[2, 2]]"), "2 comes too late"),
        (lambda model, cells: model.probe("m.p[0:4:0]"), "stride is 1 or more"),
        (
            lambda model, cells: model.project(
                cells, cells[::3], myelin.listed(0, 0, 1, 1), plasticity=rewarded(cells, channels=2)
            ),
            "one channel for scattered targets",
        ),
    ],
)
def test_a_slip_is_refused_with_its_cause(slip, cause):
    model = myelin.Model()
    with pytest.raises(myelin.InputError, match=cause):
        slip(model, labelled(model))
        myelin.trials(model, 1)


def test_the_manuals_example(capsys):
    page = (REPOSITORY / "docs/guide/connectomes.md").read_text()
    exec(re.findall(r"```python\n(.*?)```", page, re.S)[0], {})
    assert capsys.readouterr().out == "[ True False] [7205, 7206, 7340]\n"


@pytest.mark.parametrize("stride", [2, 3])
def test_a_slice_of_a_strided_group_may_reach_the_populations_end(stride):
    model = myelin.Model()
    chosen = model.module("m").population("p", 300, "IF_curr_exp")[1::stride][50:]
    model.probe(chosen)
    myelin.check(model)
    assert range(*map(int, str(chosen)[4:-1].split(":"))) == range(300)[1::stride][50:]


def test_a_refusal_shortens_a_scattered_group():
    model = myelin.Model()
    chosen = model.module("m").population("p", 7000, "IF_curr_exp")[np.isin(np.arange(7000) % 7, (0, 3))]
    model.project(chosen, chosen, myelin.one_to_one(), weight=1, delay=0.5)
    with pytest.raises(
        myelin.InputError, match=r'"m.p\[\[0 3 7 10 14 17 21 24 \.\.\. 6996\]\]": delay'
    ) as refusal:
        myelin.check(model)
    assert len(str(refusal.value)) < 1000
