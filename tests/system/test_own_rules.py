"""Rules that a model defines, on real nodes, against Brian2: the same spikes and the same weights."""

import re
import tomllib

import numpy as np
import pytest
from brian_reference import brian_run
from harness import REPOSITORY
from own_networks import network, own_spikes

TICKS = 1200
PAGE = (REPOSITORY / "docs/guide/own-rules.md").read_text()
MORE = """
[[synapse]]
name = "three-traces"  # Diehl and Cook's
equations = "dx/dt = -x/20; dy1/dt = -y1/20; dy2/dt = -y2/40; before : 1"
on_pre = "post += w; x = 1; w = clip(w - 0.01*y1, 0, 1)"
on_post = "before = y2; w = clip(w + 0.05*x*before, 0, 1); y1 = 1; y2 = 1"

[[synapse]]
name = "nearest-rewarded"  # the ant's mushroom body's
equations = "dc/dt = -c/40; dw/dt = c*M; last_in : 1; last_out : 1"
on_pre = "w = clip(w, 0, 1); c -= 0.002*exp((last_out - t)/15); last_in = t"
on_post = "w = clip(w, 0, 1); c -= 0.002*exp((last_in - t)/15); last_out = t"
initial = { last_in = -1e4, last_out = -1e4 }
"""
RULES = {
    rule["name"]: rule
    for block in [*re.findall(r"```toml\n(.*?)```", PAGE, re.DOTALL), MORE]
    for rule in tomllib.loads(block)["synapse"]
}
CURRENTS = {"vogels": 14, "short-and-long": 10}  # for the rules that send less
LEAKY = {
    "name": "leaky",
    "equations": "dv/dt = (I - v + 10*g) / tau; dg/dt = -g / 5",
    "threshold": "v > 10",
    "reset": "v = 0",
    "receptors": {"current": "g"},
    "params": {"tau": 20.0},
}


@pytest.mark.parametrize(
    ("name", "step"), [*((name, 1) for name in RULES), ("triplet", 0.1), ("rewarded", 0.1)]
)
def test_a_recurrent_network_learns_as_in_brian2(myelin, name, step):
    model = network(LEAKY, step, TICKS, [({"current": 1.0}, 0.5)], current=CURRENTS.get(name, 8))
    model["synapse"] = [RULES[name]]
    for projection in model["projection"]:
        projection["plasticity"] = {"rule": name}
        if "rewarded" in name:
            projection["plasticity"]["modulator"] = {"from": "m.input", "delay": 2, "tau": 50}
    spikes, weights = brian_run(model, TICKS)
    assert own_spikes(myelin, model, TICKS) == spikes

    rows = myelin.rows("run", "synapses", "--at", TICKS)
    for index, (projection, learnt) in enumerate(zip(model["projection"], weights, strict=True)):
        ours = {
            (int(row["source"]), int(row["target"])): float(row["weight"])
            for row in rows
            if row["projection"] == str(index)
        }
        listed = projection["connect"]["list"]
        found = [ours[source, target] for source, target, _, _ in listed]
        np.testing.assert_allclose(found, learnt, rtol=0, atol=1e-6 * learnt.max())
        assert np.mean(np.abs(learnt - [row[2] for row in listed]) > 0.005) > 0.5
