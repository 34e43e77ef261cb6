"""Cells that a model defines, through the whole life of a run."""

import re
from pathlib import Path

import myelin
import myelin.neo
import numpy as np
import pytest


def noisy_model():
    model = myelin.Model(seed=3, step=0.5)
    cell = model.cell(
        "noisy",
        "dv/dt = (drive + g - v)/10 + 0.1*xi : unless refractory; dg/dt = -g/5",
        threshold="v > 1",
        reset="v = 0",
        refractory=2,
        receptors={"only": "g"},
        params={"drive": 1.0},
    )
    first, second = (model.module(name).population("cells", 100, cell) for name in "ab")
    learning = {"rule": "stdp", "w_max": 0.1, "delay_is": "axonal"}
    model.project(
        first, second, "all_to_all", weight=0.01, delay=2, receptor={"only": -1}, plasticity=learning
    )
    model.poisson(first, rate=100, weight=0.1, receptor="only")
    model.probe(second[:2], "g")
    return model


def segment_of(run):
    with myelin.connect(run) as connection:
        return myelin.neo.block(connection).segments[0]


def trains_in(run):
    return [train.magnitude.tolist() for train in segment_of(run).spiketrains]


def test_a_resume_and_a_fork_go_on_with_the_same_noise(tmp_path):
    whole = myelin.run(noisy_model(), tmp_path / "whole", 300, threads=1)
    assert all(trains_in(whole)[:100])
    assert trains_in(
        myelin.resume(myelin.run(noisy_model(), tmp_path / "half", 150, threads=2), 300)
    ) == trains_in(whole)
    assert trains_in(myelin.fork(whole, tmp_path / "same", 100, 300, threads=1)) == trains_in(whole)
    assert trains_in(myelin.fork(whole, tmp_path / "other", 100, 300, seed=4, threads=1)) != trains_in(whole)
    (probed,) = segment_of(whole).analogsignals
    assert probed.dimensionality.string == "dimensionless"
    assert np.all(probed[-1] < 0)


def test_a_variable_that_runs_away_fails_the_run(tmp_path, cli):
    model = myelin.Model()
    model.module("m").population("p", 3, model.cell("unstable", "dv/dt = v*v"), initial={"v": [0, 0.01, 0]})
    # With several modules a trial comes first, which must leave the report to the run.
    for name in "abc":
        model.module(name).population("p", 100, "IF_curr_exp")
    cli("check", model.save(tmp_path / "model.toml"), "--threads", 1)
    with pytest.raises(myelin.RunError, match=r"v became infinite in tick 1\d\d, in cell m\.p\[1\]"):
        myelin.run(model, tmp_path / "run", 2000, threads=1)


def test_a_nan_fails_only_the_runs_that_reach_it(tmp_path):
    model = myelin.Model()
    model.probe(model.module("m").population("p", 1, model.cell("ending", "dv/dt = sqrt(69.5 - t)")), "v")
    run = myelin.run(model, tmp_path / "run", 70, pace=False, threads=1)
    fork = myelin.fork(run, tmp_path / "fork", 40, 70, pace=False, threads=1)
    with pytest.raises(myelin.RunError, match="v became NaN in tick 70"):
        myelin.replay(run, tmp_path / "replay", 100, threads=1)
    with pytest.raises(myelin.RunError, match="v became NaN in tick 70"):
        myelin.resume(run, 100)
    assert [len(segment_of(each).analogsignals[0]) for each in (run, fork)] == [70, 70]


def test_the_manuals_example_can_be_checked_and_fires(tmp_path, cli):
    page = (Path(__file__).parents[2] / "docs/guide" / "own-cells.md").read_text()
    file = tmp_path / "model.toml"
    file.write_text(re.search(r"```toml\n(.*?)```", page, re.DOTALL)[1])
    cli("check", file, "--threads", 1)
    assert all(trains_in(myelin.run(file, tmp_path / "run", 300, threads=1))[100:])


def test_set_takes_a_dictionary_and_still_its_own_arguments_by_keyword(tmp_path):
    model = myelin.Model()
    cell = model.cell("named", "shown = neurons*start", params={"neurons": 1, "start": 1})
    cells = model.module("m", interventions={"deadline": 0, "delay": 0}).population("cells", 1, cell)
    model.probe(cells, "shown")
    with myelin.start(model, tmp_path / "run", 10, pace="lockstep", threads=1) as job, job.connect() as run:
        run.set(cells, 1, {"neurons": 3})
        run.set(group=cells, tick=2, start=2e-7)
        run.step(10)
        job.wait()
        *_, last = run.probes(follow=False)
    assert last.values[0][-1][0] == np.float32(6e-7)
