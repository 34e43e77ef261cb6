"""Errors of rounding do not add up in a long run."""

import math

import myelin
import pytest
from verdict import promise


def test_additive_stdp_does_not_drift_in_a_long_regular_train():
    model = myelin.Model(seed=1)
    module = model.module("m")
    first, second = (module.population(name, 1, "IF_curr_delta", params={"tau_refrac": 0}) for name in "ab")
    model.current(first, 100, start=0, stop=1, every=4)
    model.current(second, 100, start=3, stop=4, every=4)
    rule = myelin.stdp(w_max=1, delay_is="axonal")
    model.project(first, second, myelin.one_to_one(), weight=0.5, delay=1, plasticity=rule)
    with myelin.connect(myelin.run(model, "run", 2_000_000, pace=False, threads=1, copies=1)) as run:
        learnt = float(run.synapses(0).weight[0])
        # An input arrives a tick after it is fired.
        events = sorted(
            (tick + (neuron == 0), neuron)
            for batch in run.spikes()
            for tick, neuron in zip(batch.tick.tolist(), batch.neuron.tolist())
        )

    expected, traces, last = 0.5, [0, 0], 0
    for tick, neuron in events:
        traces, last = [trace * math.exp((last - tick) / 20) for trace in traces], tick
        expected = min(1, max(0, expected + 0.01 * (traces[0] if neuron else -traces[1])))
        traces[neuron] += 1
    with promise():
        assert learnt == pytest.approx(expected, abs=1e-3)
