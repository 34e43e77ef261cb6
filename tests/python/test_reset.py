"""A reset begins an episode as a new trial would."""

import re
import subprocess
import sys

import myelin
import numpy as np
import pytest
from harness import REPOSITORY

AT_ONCE = {"deadline": 0, "delay": 0}
TICKS = 120


def brain(learns=False):
    """It has every kind of noise, sensor and state, and spikes that take long between its modules."""
    model = myelin.Model(seed=4, resets=AT_ONCE)
    cell = model.cell(
        "noisy",
        "dv/dt = (I - v)/10 + 0.3*xi; dtheta/dt = -theta/1e4",
        threshold="v > 1 + theta",
        reset="v = 0; theta += 0.01",
        receptors={"jump": "v"},
    )
    on_post = "w += 0.01*x" if learns else None
    rule = model.synapse(
        "failing", "dx/dt = -x/20", on_pre="post += w*(rand() < 0.7); x += 1", on_post=on_post
    )
    eye = model.module("eye")
    rods = eye.population("rods", 20, "SpikeSourcePoisson", params={"rate": 20})
    motor = model.module("motor", step=0.25, interventions=AT_ONCE)
    plain = motor.population("plain", 30, "EIF_cond_exp_isfa_ista", initial={"v": myelin.uniform(-70, -55)})
    own = motor.population("own", 10, cell)
    model.project(eye, plain, myelin.fixed_outdegree(10), weight=0.01, delay=myelin.uniform(1, 60))
    model.project(eye, own, myelin.all_to_all(), weight=0.1, delay=2, plasticity=rule)
    if learns:
        stdp = myelin.stdp(w_max=0.02, delay_is="axonal")
        model.project(own, plain, myelin.probability(0.5), weight=0.01, delay=1.5, plasticity=stdp)
    model.poisson(plain, rate=2000, weight=0.002)
    model.noise(plain, sd=0.5)
    model.sensor("light", rods, kind="rate", channels=2, deadline=0, delay=5)
    model.sensor("push", plain, deadline=0, delay=2)
    model.actuator("wheels", plain, channels=2, tau=10)
    model.probe(plain[:3])
    model.probe(own[:2], "theta")
    return model


def episode(run):
    wheels = np.zeros(2)
    for _ in range(TICKS // 10):
        wheels = run.step(10, {"light": wheels + 50, "push": [0.1]})["wheels"]


def of_episode(result, index):
    first, spikes = index * TICKS, result.spikes
    own = (spikes.tick >= first) & (spikes.tick < first + TICKS)
    values = [result.probes[0], result.probes[1], result.actuators["wheels"]]
    columns = [spikes.tick[own] - first, spikes.module[own], spikes.neuron[own], spikes.step[own]]
    return [each.tolist() for each in [*columns, *(each[first : first + TICKS] for each in values)]]


def episodes(*resets):
    def experiment(run):
        for terms in resets:
            episode(run)
            run.reset(run.tick(), **terms)
        episode(run)

    return experiment


def test_an_episode_with_a_seed_has_the_bits_of_a_trial_with_that_seed():
    fresh = {each.seed: each for each in myelin.trials(brain(), TICKS, seeds=[4, 7], variants=[episode])}
    assert len(fresh[7].spikes.tick) > 100 and of_episode(fresh[4], 0) != of_episode(fresh[7], 0)
    experiment = episodes({"seed": 7}, {"seed": 4}, {"seed": 7}, {})
    # The second shows that the first has left nothing behind.
    for long in myelin.trials(brain(), 5 * TICKS, variants=[experiment, experiment], threads=1):
        for index, seed in enumerate([4, 7, 4, 7]):
            assert of_episode(long, index) == of_episode(fresh[seed], 0)
        assert all(of_episode(long, 4) != of_episode(each, 0) for each in fresh.values())


def test_it_keeps_what_it_is_told_to():
    def experiment(trial):
        weights = [trial.synapses(1).weight]
        for keep in (["weights", "theta"], "weights", None):
            episode(trial)
            weights.append(trial.synapses(1).weight)
            trial.reset(trial.tick(), keep=keep)
            trial.step(1)
            weights.append(trial.synapses(1).weight)
        return weights

    (result,) = myelin.trials(brain(learns=True), 4 * TICKS, variants=[experiment])
    first, once, kept_once, twice, kept_twice, _, forgotten = result.value
    assert first.mean() < once.mean() < twice.mean()
    np.testing.assert_array_equal([kept_once, kept_twice, forgotten], [once, twice, first])
    theta = result.probes[1].sum(axis=1)
    assert theta[TICKS] == pytest.approx(theta[TICKS - 1], rel=1e-3) and theta[TICKS] > 0.02
    assert theta[2 * TICKS + 1] == 0 < theta[2 * TICKS]


def test_changed_parameters_and_lesions_stay_and_the_ticks_own_changes_follow_it():
    model = myelin.Model(resets=AT_ONCE)
    cells = model.module("m", interventions=AT_ONCE).population("p", 3, "IF_curr_exp", params={"tau_m": 1e9})
    model.probe(cells)

    def experiment(trial):
        trial.set(cells, 0, v=-55, v_rest=-60)
        trial.silence(cells[2], 0)
        trial.set(cells, 10, neurons=[1, 2], v=[-52, 0])
        trial.reset(10)

    (result,) = myelin.trials(model, 12, variants=[experiment])
    np.testing.assert_allclose(result.probes[0][9:11], [[-55, -55, -55], [-65, -52, -65]])
    assert len(result.spikes.tick) == 0


def test_a_sensor_holds_its_sample_again_once_earlier_ticks_are_through():
    model = myelin.Model(resets=AT_ONCE)
    cells = model.module("m").population("p", 1, "IF_curr_delta", params={"tau_m": 1e9})
    model.sensor("push", cells, deadline=0, delay=3)
    model.probe(cells)

    def experiment(trial):
        trial.reset(6)
        trial.step(1, {"push": [1]})
        trial.step(10)

    (result,) = myelin.trials(model, 11, variants=[experiment])
    np.testing.assert_allclose(result.probes[0][:, 0] + 65, [0, 0, 0, 1, 2, 3, 0, 0, 0, 1, 2], atol=1e-4)


def test_a_reward_after_a_reset_teaches_nothing():
    model = myelin.Model(seed=1, resets=AT_ONCE)
    module = model.module("b")
    senses = module.population("senses", 100, "SpikeSourcePoisson", params={"rate": 0})
    cells = module.population("cells", 10, "IF_curr_exp")
    rule = myelin.dopamine(
        w_max=0.3, A_plus=1e-5, A_minus=0, delay_is="axonal", modulator={"sensor": "reward"}
    )
    model.project(senses, cells, myelin.all_to_all(), weight=0.1, delay=2, plasticity=rule)
    model.sensor("x", senses, kind="rate", deadline=0, delay=1)
    model.sensor("reward", deadline=0, delay=1)
    model.actuator("y", cells, tau=50)

    def rewarded(resets):
        def experiment(trial):
            trial.step(200, {"x": [50], "reward": [0]})
            if resets:
                trial.reset(200)
            rate = trial.step(10, {"x": [0], "reward": [1]})["y"][0]
            trial.step(190)
            return rate, trial.synapses(0).weight.mean()

        return experiment

    without, after = (each.value for each in myelin.trials(model, 400, variants=map(rewarded, [False, True])))
    assert without[0] > 50 and without[1] > 0.12
    assert after == (0, pytest.approx(0.1, rel=1e-6))


@pytest.mark.parametrize(
    ("call", "cause"),
    [
        (lambda trial: trial.reset(0, keep="weight"), 'did you mean "weights"'),
        (lambda trial: trial.reset(0, keep=["tau_m"]), "keeps the weights or variables of cells"),
        (lambda trial: trial.reset(0, keep=True), "keep is"),
        (lambda trial: trial.reset(0, seed=-1), "a seed is"),
        (lambda trial: trial.reset(0, seed=0.5), "a seed is"),
        (lambda trial: (trial.step(5), trial.reset(4)), "past 4"),
    ],
)
def test_a_bad_reset_is_refused_with_its_cause(call, cause):
    with pytest.raises(myelin.InputError, match=cause):
        list(myelin.trials(brain(), 10, variants=[call]))


def test_a_model_must_declare_them():
    for resets, cause in [
        (None, "takes no resets"),
        ({"delay": 0}, "deadline"),
        ({"deadline": 3, "delay": 2}, "more than"),
    ]:
        model = myelin.Model(resets=resets)
        model.module("m").population("p", 1, "IF_curr_exp")
        with pytest.raises(myelin.InputError, match=cause):
            list(myelin.trials(model, 10, variants=[lambda trial: trial.reset(0)]))


@pytest.mark.race
def test_a_run_has_the_bits_of_a_trial_and_so_have_its_replay_and_fork(cli):
    experiment = episodes({"seed": 7}, {"keep": ["weights", "theta"]}, {"keep": None})
    (trial,) = myelin.trials(brain(learns=True), 4 * TICKS, variants=[experiment])
    options = {"pace": "lockstep", "threads": 1}
    with myelin.start(brain(learns=True), "run", 4 * TICKS, **options) as job, job.connect() as run:
        experiment(run)
    with myelin.connect("run") as run:
        np.testing.assert_array_equal(
            np.concatenate([each.neuron for each in run.spikes()]), trial.spikes.neuron
        )
        np.testing.assert_array_equal(
            np.concatenate([each.values[0] for each in run.probes()]), trial.probes[0]
        )
        assert [each for each in run.interventions() if each.status == "accepted"] == [
            ("", TICKS, "accepted", "reset keep=[weights] seed=7"),
            ("", 2 * TICKS, "accepted", "reset keep=[theta weights]"),
            ("", 3 * TICKS, "accepted", "reset keep=[]"),
        ]
        digest, weights = run.digest(), run.synapses(2, at=2 * TICKS + 1).weight
    with myelin.start_fork("run", "fork", 2 * TICKS, 4 * TICKS, **options) as job, job.connect() as fork:
        fork.reset(2 * TICKS, keep=["weights", "theta"])
        episodes({"keep": None})(fork)
    for folder in ("fork", myelin.replay("run", "again", split="motor=2", threads=1)):
        with myelin.connect(folder) as other:
            assert other.digest() == digest
            np.testing.assert_array_equal(other.synapses(2, at=2 * TICKS + 1).weight, weights)


@pytest.mark.race
def test_the_manual_and_the_example_learn(cli, capsys):
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/guide/episodes.md").read_text(), re.S)
    exec("\n".join(blocks), {})
    assert capsys.readouterr().out == "True\n"
    example = [sys.executable, REPOSITORY / "examples" / "episodes.py", "--out", "run"]
    shares = re.findall(r"(\d+)%", subprocess.check_output(example, text=True))
    assert int(shares[0]) < 80 and int(shares[-1]) >= 90
