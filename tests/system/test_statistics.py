"""Random networks at full size, against the figures that NEST gave for the same model files."""

from collections import Counter

import numpy as np
import pytest
from compare_activity import compare, model_text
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


def test_microcircuit_has_the_published_rates(myelin):
    assert rates_from(myelin, model_text("microcircuit"), 200, 1200) == pytest.approx(PUBLISHED_HZ, rel=0.1)


def test_irregularity_of_known_trains():
    trains = {0: [0, 10, 20, 30], 1: [0, 1, 4, 5, 8], 2: [7, 90]}
    ticks, neurons = np.array([(tick, neuron) for neuron, train in trains.items() for tick in train]).T
    assert irregularity(ticks, neurons) == pytest.approx((0 + 0.5) / 2)


def test_correlations_of_known_trains():
    even = np.arange(0, 2000, 2 * BIN_TICKS)
    ticks = np.concatenate([even, even + 1, even + BIN_TICKS])
    assert correlations(ticks, np.repeat([0, 1, 5], len(even))) == pytest.approx([1, -1, -1])
