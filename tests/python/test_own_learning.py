"""Rules that a script defines, from the first check to a fork."""

import re

import myelin
import numpy as np
import pytest
from harness import REPOSITORY


def rewarded_triplets():
    """Its 360,000 weights and eligibilities are saved in pages."""
    model = myelin.Model(seed=5)
    rule = model.synapse(
        "rewarded",
        "dx/dt = -x/20; dy/dt = -y/100; dc/dt = -c/300; dw/dt = c*M",
        on_pre="post += w*(rand() < 0.8); x += 1",
        on_post="c += A*x*y; y += 1",
        params={"A": 0},
    )
    eye = model.module("eye").population("cells", 600, "SpikeSourcePoisson", params={"rate": 5})
    motor = model.module("motor", interventions={"deadline": 0, "delay": 0})
    cells = motor.population("cells", 600, "IF_curr_exp")
    plasticity = {"rule": rule, "A": 1e-6, "modulator": {"sensor": "reward"}}
    model.project(
        eye, cells, myelin.all_to_all(), weight=0.1, delay=myelin.uniform(1, 3), plasticity=plasticity
    )
    model.sensor("reward", channels=2, deadline=0, delay=1)
    return model


def test_weights_follow_a_reward_and_interventions_through_resume_replay_and_fork(cli):
    model = rewarded_triplets()
    seen = {}
    with myelin.start(model, "run", 700, pace="lockstep", threads=1) as job, job.connect() as run:
        assert run.info.projections[0].plasticity == "rewarded"
        run.set_projection(0, 300, learning=False)
        run.set_projection(0, 400, learning=True, scale=0.5)
        for _ in range(7):
            run.step(100, {"reward": [1, -1]})
            seen[run.tick()] = run.synapses(0).weight
        targets = run.synapses(0).target
    first = model.synapses(0).weight[0]
    assert seen[300][targets < 300].mean() > first > seen[300][targets >= 300].mean()
    np.testing.assert_array_equal(seen[400], seen[300])
    assert seen[500].mean() == pytest.approx(first / 2, rel=0.01) and np.any(seen[500] != seen[400] / 2)

    with myelin.start_resume("run", 800) as job, job.connect() as run:
        run.step(100, {"reward": [1, -1]})
        seen[800] = run.synapses(0).weight
    with myelin.connect(myelin.replay("run", "again", split="motor=2", threads=1)) as again:
        for tick, weights in seen.items():
            np.testing.assert_array_equal(again.synapses(0, at=tick).weight, weights)
    with (
        myelin.start_fork("run", "fork", at=600, ticks=800, pace="lockstep", threads=1) as job,
        job.connect() as fork,
    ):
        fork.step(200, {"reward": [1, -1]})
        np.testing.assert_array_equal(fork.synapses(0).weight, seen[800])


def test_the_manuals_example_can_be_checked_and_learns(tmp_path, cli):
    file = tmp_path / "model.toml"
    file.write_text(
        re.search(r"```toml\n(.*?)```", (REPOSITORY / "docs/guide/own-rules.md").read_text(), re.S)[1]
    )
    cli("check", file, "--threads", 1)
    with myelin.connect(myelin.run(file, "run", 1000, threads=1)) as run:
        assert run.synapses(0).weight.std() > 0.005


def test_a_mistake_is_traced_to_the_call_and_a_nan_fails_the_run(cli):
    def learning_by(on_post):
        model = myelin.Model()
        cell = model.module("m").population("cell", 1, "IF_curr_exp", params={"i_offset": 2})
        rule = model.synapse("mine", on_post=on_post)
        model.project(cell, cell, myelin.one_to_one(), weight=0.1, delay=1, plasticity=rule)
        return model

    with pytest.raises(
        myelin.InputError, match=r'(?s)synapse "mine".*column 6 of on_post.*potential.*model\.synapse'
    ):
        myelin.run(learning_by("w += v_post"), "refused", 10)
    with pytest.raises(
        myelin.RunError, match=r'the variable w had become NaN or infinite by tick .* rule "mine"'
    ):
        myelin.run(learning_by("w = sqrt(-w)"), "failed", 100, threads=1)
