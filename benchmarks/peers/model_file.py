"""A parsed model file, with its neurons numbered from 0 in declared order."""

import tomllib
from dataclasses import dataclass
from typing import Any

Table = dict[str, Any]

LEAKY = {"cm": 1.0, "tau_m": 20.0, "v_rest": -65.0, "v_reset": -65.0, "v_thresh": -50.0, "tau_refrac": 0.1}
EXPONENTIAL = LEAKY | {"tau_syn_E": 5.0, "tau_syn_I": 5.0}
CONDUCTANCE = EXPONENTIAL | {"e_rev_E": 0.0, "e_rev_I": -70.0}
ADAPTIVE = CONDUCTANCE | {"cm": 0.281, "tau_m": 9.3667, "v_rest": -70.6, "v_reset": -70.6, "v_thresh": -50.4}
ADAPTIVE |= {"e_rev_I": -80.0, "v_spike": -40.0, "delta_T": 2.0, "a": 4.0, "b": 0.0805, "tau_w": 144.0}

# PyNN's, for every cell that takes input.
DEFAULTS = {
    "IF_curr_delta": LEAKY,
    "IF_curr_exp": EXPONENTIAL,
    "IF_curr_alpha": LEAKY | {"tau_syn_E": 0.5, "tau_syn_I": 0.5},
    "IF_cond_exp": CONDUCTANCE,
    "IF_cond_alpha": CONDUCTANCE | {"tau_syn_E": 0.3, "tau_syn_I": 0.5},
    "EIF_cond_exp_isfa_ista": ADAPTIVE,
    "Izhikevich": {"a": 0.02, "b": 0.2, "c": -65.0, "d": 2.0},
}


@dataclass(frozen=True)
class Population:
    module: str
    name: str
    cell: str
    neurons: range
    params: Table
    initial: Table


class ModelFile:
    def __init__(self, text: str) -> None:
        self.tables = tomllib.loads(text)
        self.populations: list[Population] = []
        self.size = 0
        self.steps = round(1 / self.tables.get("step", 1))  # in a tick
        for module in self.tables["module"]:
            for each in module["population"]:
                neurons = range(self.size, self.size + each["size"])
                params = DEFAULTS.get(each["cell"], {}) | each.get("params", {})
                self.populations.append(
                    Population(
                        module["name"], each["name"], each["cell"], neurons, params, each.get("initial", {})
                    )
                )
                self.size = neurons.stop

    def all(self, kind: str) -> list[Table]:
        return list(self.tables.get(kind, []))

    def group(self, text: str, takes_input: bool = False) -> list[int]:
        path, _, part = text.rstrip("]").partition("[")
        neurons = [
            neuron
            for each in self.populations
            if path in (each.module, f"{each.module}.{each.name}")
            and (each.cell in DEFAULTS or not takes_input)
            for neuron in each.neurons
        ]
        return neurons[slice(*map(int, part.split(":")))] if part else neurons

    def population_of(self, neuron: int) -> Population:
        return next(each for each in self.populations if neuron in each.neurons)
