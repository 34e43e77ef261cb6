"""Reduced probes, probes of weights, and actuators that read a variable."""

import re

import myelin
import numpy as np
import pynwb
import pytest
from harness import REPOSITORY
from myelin import neo, nwb

TICKS = 60
PAIRS = [[3, 0], [3, 59], *([0, target] for target in range(20, 30))]


def brain():
    """Each probe by neuron is followed by its mean and its sum."""
    model = myelin.Model(seed=2)
    cell = model.cell(
        "own",
        "dv/dt = (g - v)/10; dg/dt = -g/5; twice = 2*g",
        threshold="v > 1",
        reset="v = 0",
        receptors={"g": "g"},
    )
    eye = model.module("eye").population("rods", 20, "SpikeSourcePoisson", params={"rate": 100})
    v1 = model.module("v1", step=0.5)
    v1.population("exc", 40, "IF_cond_exp")
    v1.population("inh", 20, "IF_cond_exp")
    own = model.module("motor").population("own", 12, cell)
    stdp = myelin.stdp(w_max=0.02, delay_is="dendritic")
    model.project(
        eye, v1, myelin.fixed_outdegree(60), weight=0.01, delay=myelin.uniform(1, 4), plasticity=stdp
    )
    model.project(eye, own, myelin.probability(0.5), weight=0.3, delay=1)
    for group, variable, every in [(v1, "v", 0.5), (v1, "gsyn_exc", 3), (own, "twice", None)]:
        for reduce in (None, "mean", "sum"):
            model.probe(group, variable, every=every, reduce=reduce)
    model.probe(0, pairs=PAIRS, every=20)
    model.probe(0, reduce="mean", every=20)
    model.probe(0, every=TICKS)
    model.actuator("plain", own, channels=3, variable="twice")
    model.actuator("slow", "v1.inh", channels=2, variable="v", tau=4)
    return model


def with_weights(trial):
    weights = []
    while trial.tick() < TICKS:
        trial.step(20)
        weights.append(trial.synapses(0))
    return weights


def test_they_agree_with_the_values_of_single_cells_and_synapses():
    (result,) = myelin.trials(brain(), TICKS, variants=[with_weights])
    probes = {index: values.astype(float) for index, values in result.probes.items()}
    for first in (0, 3, 6):
        assert probes[first].std() > 0
        np.testing.assert_allclose(probes[first + 1][:, 0], probes[first].mean(axis=1), rtol=2e-7)
        np.testing.assert_allclose(probes[first + 2][:, 0], probes[first].sum(axis=1), rtol=2e-7)
    for row, synapses in enumerate(result.value):
        matrix = np.zeros((20, 60))
        np.add.at(matrix, (synapses.source, synapses.target), synapses.weight)
        exists = np.isin(np.arange(1200), synapses.source * 60 + synapses.target).reshape(20, 60)
        np.testing.assert_allclose(
            probes[9][row], np.where(exists, matrix, np.nan)[*np.transpose(PAIRS)], rtol=2e-7
        )
        assert probes[10][row] == pytest.approx(synapses.weight.astype(float).mean(), rel=2e-7)
    np.testing.assert_allclose(probes[11][0], matrix[exists], rtol=2e-7)
    assert len(set(probes[10][:, 0])) == 3 and 0 < np.isnan(probes[9][0]).sum() < len(PAIRS)

    np.testing.assert_allclose(
        result.actuators["plain"], probes[6].reshape(TICKS, 3, 4).mean(axis=2), rtol=2e-7
    )
    filtered = np.zeros(2)
    for means, given in zip(
        probes[0][1::2, 40:].reshape(TICKS, 2, 10).mean(axis=2), result.actuators["slow"], strict=True
    ):
        filtered += (1 - np.exp(-1 / 4)) * (means - filtered)
        np.testing.assert_allclose(given, filtered, rtol=2e-7)


@pytest.mark.race
def test_a_run_in_parts_has_the_same_bits_and_its_files_show_them(cli):
    (trial,) = myelin.trials(brain(), TICKS)
    myelin.run(brain(), "run", TICKS, pace=False, split="v1=2", threads=2)
    with myelin.connect(myelin.replay("run", "again", split="v1=3", probe="v1:mean(v)@0.5")) as run:
        batches = list(run.probes())
        for index, values in (trial.probes | {12: trial.probes[1]}).items():
            np.testing.assert_array_equal(np.concatenate([batch.values[index] for batch in batches]), values)
        np.testing.assert_array_equal(
            np.concatenate([each.values[1] for each in run.actuators()]), trial.actuators["slow"]
        )
        signals = neo.block(run).segments[0].analogsignals
        nwb.write(run, "run.nwb")
    assert list(signals[9].array_annotations["column"])[1] == "w of projection 0 from 3 to 59"
    np.testing.assert_array_equal(signals[1].magnitude, trial.probes[1])
    with pynwb.NWBHDF5IO("run.nwb") as file:
        series = file.read().acquisition
        np.testing.assert_array_equal(series["probe_10"].data[:], trial.probes[10])
        assert (
            series["probe_5"].description.startswith("sum(gsyn_exc)") and series["actuator_slow"].unit == "mV"
        )
    rows = [row for row in cli.rows("run", "probes") if row["variable"] == "mean(w) of projection 0"]
    assert [(row["tick"], row["neuron"]) for row in rows] == [("19", ""), ("39", ""), ("59", "")]


@pytest.mark.parametrize(
    ("add", "cause"),
    [
        (lambda model: model.probe("v1", reduce="maen"), 'did you mean "mean"'),
        (lambda model: model.probe("v1", pairs=[[0, 0]]), "only a probe of a projection has pairs"),
        (lambda model: model.probe(1, reduce="sum"), "projection 1 does not learn"),
        (lambda model: model.probe(2, reduce="sum"), "there is no projection 2"),
        (lambda model: model.probe(0, "v", reduce="sum"), '"w" in a probe of a projection'),
        (lambda model: model.probe(0, pairs=[[0, 60]]), "59"),
        (lambda model: model.probe(0, pairs=[[0, 1]], reduce="sum"), "exactly one of pairs and reduce"),
        (lambda model: model.probe(0, reduce="sum", every=1.5), "whole ticks"),
        (lambda model: model.actuator("a", "eye", variable="v"), "SpikeSourcePoisson variable"),
        (lambda model: model.actuator("a", "v1"), "tau"),
    ],
)
def test_a_slip_is_refused_with_its_cause(add, cause):
    add(model := brain())
    with pytest.raises(myelin.InputError, match=cause):
        myelin.trials(model, 1)


def test_the_manuals_example(capsys):
    page = (REPOSITORY / "docs/guide/measuring.md").read_text()
    exec(re.findall(r"```python\n(.*?)```", page, re.S)[0], {})
    assert capsys.readouterr().out == "[(200, 1), (20, 10), (2, 1)]\n"
