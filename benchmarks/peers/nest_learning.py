#!/usr/bin/env python3
"""Writes what NEST's plastic synapses send for fixed spike trains. Needs requirements.txt.

    benchmarks/peers/nest_learning.py > tests/fixtures/nest_learning.json
    benchmarks/peers/nest_learning.py --steps 10 > tests/fixtures/nest_learning_steps.json

tests/unit/engine/nest_learning_test.cpp holds Myelin to those values.
"""

import argparse
import json
import os
import random
from typing import Any

os.environ["PYNEST_QUIET"] = "1"
import nest

Table = dict[str, Any]
Trains = dict[str, list[int]]

START = 10  # of tick 0 in NEST's time
DOPAMINE_DELAY = 2
STDP = {"rule": "stdp", "w_max": 100, "A_plus": 0.01, "A_minus": 0.01, "tau_plus": 20, "tau_minus": 20}
STDP |= {"mu_plus": 0, "mu_minus": 0}
DOPAMINE = {"rule": "dopamine", "w_max": 100, "w_min": 0, "A_plus": 1, "A_minus": 1.5, "tau_plus": 20}
DOPAMINE |= {"tau_minus": 20, "tau_c": 1000, "tau_n": 200, "b": 0}
TSODYKS = {"rule": "tsodyks", "U": 0.5, "tau_rec": 800, "tau_facil": 0, "tau_psc": 3}
# Each with its delay.
RULES: list[tuple[Table, int]] = [
    (STDP, 3),
    (STDP | {"A_plus": 0.2, "A_minus": 0.21}, 3),  # often at a bound
    (STDP | {"mu_plus": 1, "mu_minus": 1, "A_plus": 0.1, "A_minus": 0.15, "tau_minus": 34}, 20),
    (STDP | {"mu_minus": 1, "w_max": -100, "tau_plus": 150}, 1),
    (STDP | {"mu_plus": 0.5, "mu_minus": 0.3, "A_plus": 0.05, "tau_plus": 5}, 3),
    (DOPAMINE | {"A_plus": 0.3, "A_minus": 0.3}, 3),
    (DOPAMINE | {"A_plus": 9, "A_minus": 8, "b": 0.01, "w_min": 20, "tau_c": 200, "tau_n": 50}, 20),
    (TSODYKS, 3),
    (TSODYKS | {"U": 0.1, "tau_rec": 100, "tau_facil": 500}, 1),
    (STDP | {"A_plus": 1e-4, "A_minus": -2e-4, "mu_plus": 1, "mu_minus": 1}, 3),
    (STDP | {"A_plus": 5e-5, "A_minus": -5e-5, "pre_offset": -0.003}, 3),  # Vogels' rule
    (DOPAMINE | {"A_plus": -0.3, "A_minus": 0.3}, 3),
    (DOPAMINE | {"A_plus": -0.3, "A_minus": -0.4}, 1),
]


def make_trains(steps: int) -> dict[str, Trains]:
    """Trains and delays count steps, so all but the first train are faster if those are finer."""
    rng = random.Random(1)

    def poisson(hz: float, first: int, last: int) -> list[int]:
        return [tick for tick in range(first, last) if rng.random() < hz / 1000]

    def with_silences(first: int) -> list[int]:
        return [tick for gap in (0, 300, 1500, 9000, 90_000) for tick in poisson(40, first + gap, 200 + gap)]

    shared = poisson(12, 30, 3000)
    trains = {
        "irregular": {name: poisson(15 / steps, 0, 6000 * steps) for name in ("pre", "post")},
        # At and next to the null pair of either kind of delay.
        "coincident": {
            "pre": shared,
            "post": [t + rng.choice([-20, -3, -1, 0, 1, 3, 20]) + late for t in shared for late in (0, 1)],
        },
        "bursts": {
            "pre": [*poisson(4, 0, 3000), *range(1500, 1530)],
            "post": [*poisson(4, 0, 3000), *range(200, 600, 2), *range(1490, 1520), *range(2000, 2300)],
        },
        "silences": {"pre": with_silences(0), "post": [*with_silences(50), *poisson(5, 2000, 8000)]},
    }
    for each in trains.values():
        last = max(*each["pre"], *each["post"])
        each["pre"] = [*each["pre"], last + 700]
        each["dopamine"] = poisson(6 / steps, 0, min(last, 10_000 * steps))
    return {name: {key: sorted(set(ticks)) for key, ticks in each.items()} for name, each in trains.items()}


def parrot(ticks: list[int], later: int) -> Any:
    generator = nest.Create(
        "spike_generator", params={"spike_times": [(t + later + START - 1) * nest.resolution for t in ticks]}
    )
    neuron = nest.Create("parrot_neuron")
    nest.Connect(generator, neuron, syn_spec={"delay": nest.resolution})
    return neuron


def synapse_of(rule: Table, dopamine: Any) -> tuple[str, Table]:
    if rule["rule"] == "tsodyks":
        return "tsodyks_synapse", {"tau_fac": rule["tau_facil"]} | {
            k: rule[k] for k in ("U", "tau_rec", "tau_psc")
        }
    if "pre_offset" in rule:
        rates = {"eta": rule["A_plus"] * rule["w_max"], "alpha": -rule["pre_offset"] / rule["A_plus"]}
        return "vogels_sprekeler_synapse", rates | {"Wmax": rule["w_max"], "tau": rule["tau_plus"]}
    params = {"Wmax": rule["w_max"], "tau_plus": rule["tau_plus"]}
    if rule["rule"] == "stdp":
        params |= {"lambda": rule["A_plus"], "alpha": rule["A_minus"] / rule["A_plus"]}
        return "stdp_synapse", params | {key: rule[key] for key in ("mu_plus", "mu_minus")}
    transmitter = nest.Create("volume_transmitter")
    nest.Connect(dopamine, transmitter, syn_spec={"delay": DOPAMINE_DELAY * nest.resolution})
    params |= {key: rule[key] for key in ("A_plus", "A_minus", "tau_c", "tau_n", "b")}
    return "stdp_dopamine_synapse", params | {"Wmin": rule["w_min"], "volume_transmitter": transmitter}


def sent_by(rule: Table, weight: float, delay: int, trains: Trains, steps: int) -> list[float]:
    """NEST's delays are dendritic. An axonal one is a shorter one between shifted trains."""
    nest.ResetKernel()
    nest.set(resolution=1 / steps)
    axonal = rule.get("delay_is") == "axonal"
    pre, post = parrot(trains["pre"], delay if axonal else 0), parrot(trains["post"], -1 if axonal else 0)
    post.tau_minus = float(rule.get("tau_minus", 20))
    name, params = synapse_of(rule, parrot(trains["dopamine"], 0))
    recorder = nest.Create("weight_recorder")
    params = {key: float(value) if isinstance(value, int) else value for key, value in params.items()}
    nest.CopyModel(name, "plastic", params | {"weight": weight, "weight_recorder": recorder})
    # A parrot does not repeat what comes to its second port.
    synapse = {"synapse_model": "plastic", "delay": (1 if axonal else delay) / steps}
    nest.Connect(pre, post, syn_spec=synapse | {"receptor_type": 1})
    nest.Simulate(trains["pre"][-1] // steps + 100.0)
    return [round(float(each), 4) for each in recorder.events["weights"]]


def main() -> None:
    nest.verbosity = nest.VerbosityLevel.ERROR
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=1, help="in a ms")
    steps = parser.parse_args().steps
    trains = make_trains(steps)
    cases = []
    for base, delay in RULES:
        kinds = (
            [{}] if base["rule"] == "tsodyks" else [{"delay_is": kind} for kind in ("axonal", "dendritic")]
        )
        for rule in (base | kind for kind in kinds):
            weight = float(rule.get("w_max", 100)) / 2
            keys = [f"{key} = {value!r}" for key, value in rule.items()]
            if rule["rule"] == "dopamine":
                keys.append(f"modulator = {{from = 'a.dopamine', delay = {DOPAMINE_DELAY / steps:g}}}")
            sent = {name: sent_by(rule, weight, delay, each, steps) for name, each in trains.items()}
            cases.append({"plasticity": ", ".join(keys), "weight": weight, "delay": delay, "sent": sent})
    print(f'{{"nest": "{nest.__version__}",\n"trains": {json.dumps(trains)},\n"cases": [')
    print(",\n".join(map(json.dumps, cases)) + "]}")


if __name__ == "__main__":
    main()
