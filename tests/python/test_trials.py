"""Trials in the calling process have the bits of runs."""

import itertools
import re

import myelin
import numpy as np
import pytest
from harness import REPOSITORY

TICKS = 120


def brain():
    """It has every kind of noise, sensor and state that a trial must begin again."""
    model = myelin.Model(seed=4)
    cell = model.cell(
        "noisy", "dv/dt = (I - v)/10 + 0.3*xi", threshold="v > 1", reset="v = 0", receptors={"jump": "v"}
    )
    rule = model.synapse(
        "failing", "dx/dt = -x/20", on_pre="post += w*(rand() < 0.7); x += 1", on_post="w += 0.01*x"
    )
    eye = model.module("eye", interventions={"deadline": 0, "delay": 0})
    rods = eye.population("rods", 20, "SpikeSourcePoisson", params={"rate": 20}, record=False)
    events = eye.population("events", 4, "SpikeSourceArray")
    motor = model.module("motor", step=0.25, interventions={"deadline": 1, "delay": 3})
    plain, own = motor.population("plain", 30, "IF_cond_exp"), motor.population("own", 10, cell)
    model.project(eye, plain, myelin.fixed_outdegree(10), weight=0.01, delay=myelin.uniform(1, 6))
    model.project(eye, own, myelin.all_to_all(), weight=0.1, delay=2, plasticity=rule)
    stdp = myelin.stdp(w_max=0.02, delay_is="axonal")
    model.project(own, plain, myelin.probability(0.5), weight=0.01, delay=1.5, plasticity=stdp)
    model.poisson(plain, rate=2000, weight=0.002)
    model.noise(plain, sd=0.5)
    model.sensor("light", rods, kind="rate", channels=2, deadline=0, delay=2)
    model.sensor("flashes", events, kind="spikes", deadline=0, delay=1)
    model.actuator("wheels", plain, channels=2, tau=10)
    model.probe(plain[:3], every=0.75)
    model.probe(own[:2])
    return model


def experiment(run):
    """The same calls serve a connection and a trial."""
    run.set("eye.rods", 5, neurons=[1, 4], rate=200)
    run.set("motor.plain", 20.5, v=-51)
    run.silence("motor.own[0:3]", 30, 60)
    run.set_projection(0, 40, weights=np.linspace(0, 0.02, 240))
    run.set_projection(1, 40, scale=1.5)
    wheels = np.zeros(2)
    for _ in range(TICKS // 10):
        flashes = [[0, 3], None, *[[]] * 7, [2]]
        wheels = run.step(10, {"light": wheels + 50, "flashes": flashes})["wheels"]
    return [wheels, run.synapses(1).weight, run.synapses(2).weight]


def columns_of(result):
    spikes = result.spikes
    values = [result.probes[0], result.probes[1], result.actuators["wheels"]]
    return [spikes.tick, spikes.module, spikes.neuron, spikes.step, *values, *(result.value or [])]


def assert_equal(ours, theirs):
    for one, other in zip(ours, theirs, strict=True):
        np.testing.assert_array_equal(one, other, strict=True)


def recorded(folder):
    with myelin.connect(folder) as run:
        spikes, probes, actuators = list(run.spikes()), list(run.probes()), list(run.actuators())
    return [
        *(
            np.concatenate([getattr(batch, name) for batch in spikes])
            for name in ("tick", "module", "neuron", "step")
        ),
        *(np.concatenate([batch.values[index] for batch in probes]) for index in (0, 1)),
        np.concatenate([batch.values[0] for batch in actuators]),
    ]


def test_each_has_the_bits_of_a_run_or_a_fork_whatever_came_before(cli):
    options = {"pace": "lockstep", "threads": 1}
    with myelin.start(brain(), "run", TICKS, **options) as job, job.connect() as run:
        seen = experiment(run)
    with myelin.start_fork("run", "fork", 0, TICKS, seed=9, **options) as job, job.connect() as run:
        seen_in_fork = experiment(run)
    expected = {4: recorded("run") + seen, 9: recorded("fork") + seen_in_fork}
    assert len(expected[4][0]) > 100 and not np.array_equal(expected[4][4], expected[9][4])
    for threads in (1, 3):
        results = list(
            myelin.trials(brain(), TICKS, seeds=[9, 4, 9, 4], variants=[experiment], threads=threads)
        )
        assert [each.seed for each in results] == [9, 4, 9, 4]
        for result in results:
            assert_equal(columns_of(result), expected[result.seed])


def test_a_variant_leaves_nothing_behind_and_a_model_may_be_one(tmp_path):
    (alone,) = myelin.trials(brain(), TICKS)
    variants = [experiment, None, brain(), brain().save(tmp_path / "model.toml")]
    changed, *others = myelin.trials(brain(), TICKS, variants=variants, threads=1)
    assert len(changed.spikes.tick) != len(alone.spikes.tick)
    assert [(each.variant, each.seed, each.spikes.stop) for each in others] == [
        (n, 4, TICKS) for n in (1, 2, 3)
    ]
    for other in others:
        assert_equal(columns_of(other), columns_of(alone))
    assert len(alone.probes[0]) == len(alone.info.sample_times(0, 0, TICKS))


@pytest.mark.parametrize("ticks", [10, 700])  # on one thread, and on several
def test_stepping_all_together_is_stepping_each(ticks):
    lights = np.array([[0, 100], [50, 50], [300, 0]])
    batch = myelin.trials(brain(), 5000, seeds=[1, 2, 3], threads=2)
    wheels = [batch.step(ticks, {"light": lights * turn})["wheels"] for turn in (1, 2)]
    for index, together in enumerate(batch):

        def alone(trial, light=lights[index]):
            return [trial.step(ticks, {"light": light * turn})["wheels"] for turn in (1, 2)]

        (result,) = myelin.trials(brain(), 5000, seeds=[index + 1], variants=[alone])
        assert_equal(columns_of(together) + [each[index] for each in wheels], columns_of(result))
        assert together.spikes.stop == 2 * ticks


def test_variants_may_have_no_end_and_a_trial_that_is_over_says_so():
    endless = myelin.trials(brain(), 5, variants=itertools.repeat(lambda trial: trial), threads=2)
    results = list(itertools.islice(endless, 7))
    assert [each.variant for each in results] == list(range(7))
    with pytest.raises(myelin.RunError, match="the trial is over"):
        results[0].value.step(1)


def test_a_failure_names_its_trial_and_spoils_no_other():
    model = myelin.Model()
    cell = model.cell("root", "dv/dt = sqrt(a)", params={"a": 1}, method="euler")
    cells = model.module("m", interventions={"deadline": 0, "delay": 0}).population("p", 1, cell)
    model.probe(cells)

    def failing(trial):
        trial.set(cells, 3, a=-1)
        trial.step(10)

    def surviving(trial):
        with pytest.raises(myelin.RunError, match="NaN in tick 3"):
            failing(trial)
        with pytest.raises(myelin.RunError, match="the trial has failed"):
            trial.step(1)

    cut, whole = myelin.trials(model, 10, variants=[surviving, None], threads=1)
    assert (len(cut.probes[0]), whole.probes[0][-1, 0]) == (3, 10)
    with pytest.raises(myelin.RunError, match="NaN in tick 3") as raised:
        list(myelin.trials(model, 10, seeds=[7], variants=[None, failing]))
    assert raised.value.__notes__ == ["in the trial of variant 1 with seed 7"]


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"seeds": [-1]}, "a seed is a whole number"),
        ({"threads": 0}, "must be at least 1"),
        ({"variants": {"g": [1, 2]}}, "a sequence of models or functions"),
        ({"variants": [3]}, "variant 0 is neither a model nor a function"),
        ({"variants": [lambda trial: trial.step(11)]}, "does not fit a trial that is at tick 0 of 10"),
        ({"variants": [lambda trial: trial.step(1, {"lihgt": [1, 2]})]}, 'did you mean "light"'),
        ({"variants": [lambda trial: trial.step(1, {"light": [1]})]}, "has 2 channels, not 1"),
        ({"variants": [lambda trial: trial.step(3, {"light": [[1, 2]]})]}, "1 samples for a step of 3 ticks"),
        ({"variants": [lambda trial: trial.step(1, {"flashes": [4]})]}, "from 0 to 3, not 4"),
        ({"variants": [lambda trial: trial.set("motor.own", 0, u=1)]}, '"u"'),
        (
            {"variants": [lambda trial: (trial.step(5), trial.silence("eye", 4))]},
            "at tick 5, which is past 4",
        ),
        ({"variants": [lambda trial: trial.synapses(0)]}, "projection 0 does not learn"),
    ],
)
def test_bad_input_is_refused_by_its_cause(options, cause):
    with pytest.raises(myelin.InputError, match=cause):
        list(myelin.trials(brain(), 10, **options))


def test_a_refused_step_of_all_trials_has_changed_none():
    batch, other = (myelin.trials(brain(), 50, seeds=[1, 2]) for _ in range(2))
    with pytest.raises(myelin.InputError, match="a sample for each of the 2 trials"):
        batch.step(20, {"light": [[1, 2]]})
    with pytest.raises(myelin.InputError, match="not finite"):
        batch.step(20, {"light": [[900, 900], [1, np.nan]]})
    assert_equal(batch.step(50)["wheels"], other.step(50)["wheels"])


def test_stepped_trials_give_the_same_results_again_and_take_no_further_step():
    batch = myelin.trials(brain(), 50, seeds=[1, 2])
    batch.step(20, {"light": [[900, 900], [1, 1]]})
    first = list(batch)
    assert [len(each.actuators["wheels"]) for each in first] == [20, 20]
    assert list(batch) == first
    with pytest.raises(myelin.RunError, match="the trial is over"):
        batch.step(1)


def test_a_weight_that_became_nan_in_the_last_tick_is_an_error():
    model = myelin.Model()
    module = model.module("m")
    source = module.population("in", 1, "SpikeSourceArray", params={"spike_ticks": [[4]]})
    rule = model.synapse("root", "", on_pre="post += 1; w = sqrt(-w)")
    target = module.population("out", 1, "IF_curr_delta")
    model.project(source, target, myelin.all_to_all(), weight=1, delay=1, plasticity=rule)

    def weights(trial):
        trial.step(6)
        return trial.synapses(0)

    with pytest.raises(myelin.RunError, match="w had become NaN or infinite by tick 6"):
        list(myelin.trials(model, 6, variants=[weights]))


def test_processes_give_the_same_results_and_errors():
    def variants():
        model = brain()
        yield experiment
        for seed in (5, 6):
            model.seed = seed
            yield model

    expected = list(myelin.trials(brain(), TICKS, variants=variants(), threads=1))
    results = list(myelin.trials(brain(), TICKS, variants=variants(), processes=2))
    assert [(each.variant, each.seed) for each in results] == [(0, 4), (1, 5), (2, 6)]
    for result, other in zip(results, expected, strict=True):
        assert_equal(columns_of(result), columns_of(other))
    endless = myelin.trials(brain(), 1, variants=itertools.repeat(None), processes=2)
    assert [each.variant for each in itertools.islice(endless, 3)] == [0, 1, 2]
    with pytest.raises(myelin.InputError, match="does not fit") as caught:
        list(myelin.trials(brain(), 5, variants=[None, lambda trial: trial.step(6)], processes=2))
    assert caught.value.__notes__ == ["in the trial of variant 1 with seed 4"]
    with pytest.raises(myelin.InputError, match="give threads, not processes"):
        myelin.trials(brain(), 5, processes=2).step(1)


def test_the_manuals_examples_run_in_order(capsys):
    blocks = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/guide/trials.md").read_text(), re.S)
    names = {}
    exec("\n".join(blocks), names)
    assert names["rates"] == sorted(names["rates"], reverse=True) and names["rates"][-1] > 1
    assert capsys.readouterr().out.count("Hz") == 10
