"""Random networks at full size, against the figures that NEST gave for the same model files."""

from collections import Counter
from statistics import NormalDist

import numpy as np
import pytest
from compare_activity import compare, model_text
from models import cells, module, projection, stimulus
from peers.activity import BIN_TICKS, correlations, irregularity
from peers.model_file import ModelFile
from program import Program

SEEDS = range(101, 104)
# Of the microcircuit's reference implementation, at its step of 0.1 ms.
PUBLISHED_HZ = {"L23E": 0.903, "L23I": 2.965, "L4E": 4.414, "L4I": 5.876}
PUBLISHED_HZ |= {"L5E": 7.569, "L5I": 8.633, "L6E": 1.105, "L6I": 7.829}


def disagreements(program, name, text):
    return [str(each) for each in compare(Program(program), name, SEEDS, 2, text) if not each.agrees]


@pytest.mark.parametrize("name", ["region", "brunel", "microcircuit"])
def test_activity_agrees_with_nest(program, name):
    assert disagreements(program, name, model_text(name)) == []


def test_inhibition_that_is_2_percent_too_strong_is_noticed(program):
    wrong = model_text("brunel").replace("weight = -0.5", "weight = -0.51")
    assert any("rate_hz" in line for line in disagreements(program, "brunel", wrong))


def rates_from(myelin, text, first, ticks):
    """Spikes for each neuron in 1,000 ticks, by population."""
    myelin.run(myelin.write(text), "run", ticks, "--threads", 2, "--copies", 1)
    spikes = Counter(row["population"] for row in myelin.rows("run", "spikes", "--from", first))
    populations = ModelFile(text).populations
    return {each.name: spikes[each.name] / len(each.neurons) / (ticks - first) * 1000 for each in populations}


def test_microcircuit_settles_after_a_volley_of_layer_4(myelin):
    volley = '{ to = "column.L4E", current = 20.0, start = 200, stop = 201 },'
    text = model_text("microcircuit").replace("stimulus = [", f"stimulus = [{volley}")
    assert rates_from(myelin, text, 400, 900) == pytest.approx(PUBLISHED_HZ, rel=0.25)
    assert len(myelin.rows("run", "spikes", "--from", 200, "--to", 201)) > 15_000


def microcircuit_in_slow_motion():
    """The example with the paper's currents and delays, and every time tenfold, so that a tick is 0.1 ms."""
    model = ModelFile(model_text("microcircuit"))
    slow = {"cm": 2.5, "tau_m": 100.0, "tau_refrac": 20.0, "tau_syn_E": 5.0, "tau_syn_I": 5.0}
    nanoamps_a_millivolt = slow["cm"] / slow["tau_syn_E"]
    populations = [cells(p.name, len(p.neurons), "IF_curr_exp", p.initial, **slow) for p in model.populations]
    text = module("column", *populations)
    totals = Counter()
    for each in model.all("projection"):
        totals[each["from"], each["to"], *each["weight"]["normal"]] += each["connect"]["fixed_total"]
    for (source, target, mean, sd), total in totals.items():
        weight = {"normal": [mean * nanoamps_a_millivolt, sd * nanoamps_a_millivolt]}
        below = (NormalDist(15, 7.5) if mean > 0 else NormalDist(7.5, 3.75)).cdf
        for delay in range(1, 46):
            share = (below(delay + 0.5) - below(delay - 0.5)) / (1 - below(0.5))
            if count := round(total * share):
                text += projection(source, target, {"fixed_total": count}, weight, delay)
    for each in model.all("stimulus"):
        rate, weight = each["poisson"]["rate"], each["poisson"]["weight"]
        text += stimulus(each["to"], poisson={"rate": rate / 10, "weight": weight * nanoamps_a_millivolt})
    return text


def test_microcircuit_at_a_tenth_of_the_step_has_the_published_rates(myelin):
    rates = rates_from(myelin, microcircuit_in_slow_motion(), 2000, 12_000)
    assert {name: 10 * rate for name, rate in rates.items()} == pytest.approx(PUBLISHED_HZ, rel=0.1)


def test_irregularity_of_known_trains():
    trains = {0: [0, 10, 20, 30], 1: [0, 1, 4, 5, 8], 2: [7, 90]}
    ticks, neurons = np.array([(tick, neuron) for neuron, train in trains.items() for tick in train]).T
    assert irregularity(ticks, neurons) == pytest.approx((0 + 0.5) / 2)


def test_correlations_of_known_trains():
    even = np.arange(0, 2000, 2 * BIN_TICKS)
    ticks = np.concatenate([even, even + 1, even + BIN_TICKS])
    assert correlations(ticks, np.repeat([0, 1, 5], len(even))) == pytest.approx([1, -1, -1])
