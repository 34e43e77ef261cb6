"""The engine uses the weights that it lists, and follows the printed equations."""

import math

import myelin
import numpy as np
import pytest
from verdict import promise

# A cell whose potential shows the sum of its inputs.
GAUGE = {"v_rest": 0, "v_reset": 0, "v_thresh": math.inf}


def run_whole(model, ticks):
    return myelin.connect(myelin.run(model, "run", ticks, pace=False, threads=1, copies=1, split="off"))


def probed_at(run, probe, tick):
    return np.concatenate([batch.values[probe] for batch in run.probes()])[tick]


def test_tsodyks_sends_the_weights_that_the_export_lists():
    model = myelin.Model(seed=1)
    module = model.module("m")
    sources = module.population("s", 4096, "SpikeSourceArray", params={"spike_ticks": [[5]] + [[]] * 4095})
    gauges = module.population("c", 1024, "IF_curr_delta", params=GAUGE)
    long_tail = myelin.lognormal(0.1, 0.7)
    model.project(
        sources, gauges, myelin.all_to_all(), weight=long_tail, delay=1, plasticity=myelin.tsodyks(U=1)
    )
    model.probe(gauges, "v")

    with run_whole(model, 32) as run:
        sent, synapses = probed_at(run, 0, 6), run.synapses(0)
    listed = np.zeros(1024)
    listed[synapses.target[synapses.source == 0]] = synapses.weight[synapses.source == 0]
    with promise():
        np.testing.assert_allclose(sent, listed, rtol=0.01, atol=1e-5)


def test_narrow_stdp_weights_do_not_drift():
    period, inputs, tau, amplitude, start, w_max = 40, 5000, 4, 0.005, 0.1, 0.01
    model = myelin.Model(seed=1)
    module = model.module("m")
    sources = module.population("s", 16384, "IF_curr_delta", record=False)  # 2^22 synapses
    targets = module.population("c", 256, "IF_curr_delta", record=False)
    model.current(sources[:64], 100, start=9, stop=10, every=period)  # taken in at 10
    model.current(targets, 100, start=30, stop=31, every=period)
    shape = {"tau_plus": tau, "tau_minus": tau, "A_plus": amplitude, "A_minus": amplitude}
    rule = myelin.stdp(w_max=w_max, mu_plus=1, mu_minus=1, delay_is="axonal", **shape)
    model.project(sources, targets, myelin.all_to_all(), weight=start * w_max, delay=1, plasticity=rule)

    with run_whole(model, period * inputs) as run:
        synapses = run.synapses(0)

    weight, plus, minus, decay = start, 0.0, 0.0, math.exp(-period / 2 / tau)
    for _ in range(inputs):
        weight -= amplitude * weight * minus
        plus, minus = (plus + 1) * decay, minus * decay
        weight += amplitude * (1 - weight) * plus
        plus, minus = plus * decay, (minus + 1) * decay
    with promise():
        np.testing.assert_allclose(synapses.weight[synapses.source < 64] / w_max, weight, rtol=0, atol=1e-3)


def test_a_volley_through_plastic_synapses_is_summed_exactly():
    sizes = np.array([1_000_000, 4_000_000, 16_000_000])
    model = myelin.Model(seed=1)
    module = model.module("m")
    volley = module.population("volley", 1000, "SpikeSourceArray", params={"spike_ticks": [[5]] * 1000})
    rule = myelin.stdp(w_max=0.1, delay_is="axonal")
    for size in sizes.tolist():
        gauge = module.population(f"c{size}", 1, "IF_curr_delta", params=GAUGE)
        model.project(volley, gauge, myelin.fixed_total(size), weight=0.1, delay=1, plasticity=rule)
        model.probe(gauge, "v")

    with run_whole(model, 32) as run:
        sums = [float(probed_at(run, probe, 6)[0]) for probe in range(len(sizes))]
    with promise():
        np.testing.assert_allclose(sums, 0.1 * sizes, rtol=1e-5)


def test_dopamine_follows_its_equations_when_the_level_dwarfs_w_max():
    w_max, a_plus, end = 1e-11, 1e-14, 2000
    model = myelin.Model(seed=1)
    module = model.module("m")
    sources = module.population(
        "s", 96, "SpikeSourcePoisson", params={"rate": 1000, "start": 9, "duration": 1}
    )
    teacher = module.population("t", 1, "SpikeSourceArray", params={"spike_ticks": [[19]]})
    silent = module.population("n", 1, "SpikeSourceArray", params={"spike_ticks": [[]]})
    targets = module.population("c", 100, "IF_curr_delta")
    model.project(teacher, targets, myelin.all_to_all(), weight=100, delay=1)
    modulator = {"from": silent, "delay": 1}
    rule = myelin.dopamine(w_max=w_max, A_plus=a_plus, b=-1, delay_is="axonal", modulator=modulator)
    learning = model.project(sources, targets, myelin.all_to_all(), weight=0, delay=1, plasticity=rule)

    try:
        run = run_whole(model, end)
    except myelin.InputError:
        return
    with run:
        learnt = float(run.synapses(learning).weight.mean())

    # The input is taken in at tick 10, and the cells fire in tick 20.
    due = a_plus * math.exp(-10 / 20) * 1000 * (1 - math.exp(-(end - 20) / 1000))
    with promise():
        assert learnt / w_max == pytest.approx(due / w_max, abs=1e-3)
