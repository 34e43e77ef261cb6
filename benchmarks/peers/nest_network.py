"""Builds a model file's cells, projections and steady Poisson stimuli in NEST, at the model's step."""

import time
from typing import Any

import nest
import numpy as np
from numpy.typing import NDArray

from peers.model_file import ModelFile, Population, Table

# NEST's model, and the factor from a weight to NEST's unit.
CELLS = {
    "IF_curr_delta": ("iaf_psc_delta", 1.0),
    "IF_curr_exp": ("iaf_psc_exp", 1000.0),
    "IF_curr_alpha": ("iaf_psc_alpha", 1000.0),
    "IF_cond_exp": ("iaf_cond_exp", 1000.0),
    "IF_cond_alpha": ("iaf_cond_alpha", 1000.0),
    "EIF_cond_exp_isfa_ista": ("aeif_cond_exp", 1000.0),
    "Izhikevich": ("izhikevich", 1.0),
}
NAMES = {
    **{"cm": "C_m", "v_rest": "E_L", "v_reset": "V_reset", "v_thresh": "V_th", "tau_refrac": "t_ref"},
    **{"tau_syn_E": "tau_syn_ex", "tau_syn_I": "tau_syn_in", "e_rev_E": "E_ex", "e_rev_I": "E_in"},
    **{"v_spike": "V_peak", "delta_T": "Delta_T", "i_offset": "I_e", "v": "V_m", "u": "U_m"},
    **{"gsyn_exc": "g_ex", "gsyn_inh": "g_in"},
}
RANDOM_RULES = {
    "fixed_outdegree": ("fixed_outdegree", "outdegree"),
    "fixed_indegree": ("fixed_indegree", "indegree"),
    "fixed_total": ("fixed_total_number", "N"),
}
COMPACT_SYNAPSE_NEURONS = 65_000  # on one thread, whose targets that synapse numbers in 16 bits


def number(value: Any, factor: float = 1.0) -> Any:
    if not isinstance(value, dict):
        return value * factor
    ((kind, arguments),) = value.items()
    draw = {"uniform": nest.random.uniform, "normal": nest.random.normal}[kind]
    return draw(*(argument * factor for argument in arguments))


def weight(value: Any, factor: float) -> Any:
    drawn = number(value, factor)
    if isinstance(value, dict) and "normal" in value:
        return (nest.math.max if value["normal"][0] > 0 else nest.math.min)(drawn, 0.0)
    return drawn


def delay(value: Any, steps: int) -> Any:
    if not isinstance(value, dict):
        return float(value)
    if "normal" in value:
        return nest.math.redraw(
            number({"normal": value["normal"]}), value.get("min", 1 / steps), value.get("max", 255.0)
        )
    least, most = value["uniform"]
    return nest.random.uniform_int(round((most - least) * steps) + 1) / steps + float(least)


def create(population: Population, steps: int) -> Any:
    size, values = len(population.neurons), dict(population.params)
    if population.cell == "SpikeSourceArray":
        trains = [
            {"spike_times": [tick + 1 / steps for tick in sorted(ticks)]} for ticks in values["spike_ticks"]
        ]
        return nest.Create("spike_generator", size, trains)
    values |= {"v": -70.0, "u": -14.0} if population.cell == "Izhikevich" else {"v": values["v_rest"]}
    values |= population.initial
    if "e_rev_E" in values:
        values["g_L"] = values["cm"] / values.pop("tau_m")
    thousandfold = {"cm", "g_L", "i_offset"} | ({"b", "w"} if "tau_w" in values else set())
    scaled = {name: number(value, 1000.0 if name in thousandfold else 1.0) for name, value in values.items()}
    cell = CELLS[population.cell][0]
    return nest.Create(cell, size, {NAMES.get(name, name): value for name, value in scaled.items()})


def nodes(neurons: list[int]) -> Any:
    return nest.NodeCollection([neuron + 1 for neuron in neurons])


def listed_synapses(projection: Table, sources: int, targets: int) -> Any:
    """Rows of source, target, weight and delay, for a rule without randomness."""
    rule = projection["connect"]
    if rule == "one_to_one":
        pairs = [(index, index) for index in range(sources)]
    elif rule == "all_to_all":
        pairs = [(source, target) for source in range(sources) for target in range(targets)]
    else:
        return rule["list"]
    return [(source, target, projection["weight"], projection["delay"]) for source, target in pairs]


class NestNetwork:
    """NEST has one kernel, so a new network ends the last."""

    def __init__(self, model: ModelFile, threads: int = 1, seed: int = 1) -> None:
        nest.verbosity = nest.VerbosityLevel.ERROR
        nest.ResetKernel()
        nest.set(resolution=1 / model.steps, local_num_threads=threads, rng_seed=seed)
        self.model = model
        compact = model.size < COMPACT_SYNAPSE_NEURONS * threads
        self.synapse_model = "static_synapse_hpc" if compact else "static_synapse"
        created = [create(population, model.steps) for population in model.populations]
        self.recorder = nest.Create("spike_recorder")
        for cells in created:
            nest.Connect(cells, self.recorder)
        for projection in model.all("projection"):
            self._connect(projection)
        for stimulus in model.all("stimulus"):
            if "poisson" in stimulus:
                self._drive(**stimulus)

    def spikes(self) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        """Steps and neurons, in no order. NEST stamps a spike with the end of its step."""
        events = self.recorder.events
        steps = np.rint(np.asarray(events["times"]) * self.model.steps).astype(np.int64) - 1
        return steps, np.asarray(events["senders"], np.int64) - 1

    def simulate(self, ticks: int) -> float:
        """Returns the seconds that it took."""
        began = time.perf_counter()
        nest.Simulate(float(ticks))
        return time.perf_counter() - began

    def _unit(self, targets: list[int]) -> float:
        (factor,) = {CELLS[self.model.population_of(target).cell][1] for target in targets}
        return factor

    def _connect(self, projection: Table) -> None:
        sources = self.model.group(projection["from"])
        targets = self.model.group(projection["to"], takes_input=True)
        rule = projection["connect"]
        if isinstance(rule, str) or "list" in rule:
            for source, target, size, ticks in listed_synapses(projection, len(sources), len(targets)):
                synapse = {"weight": size * self._unit([targets[target]]), "delay": float(ticks)}
                nest.Connect(nodes([sources[source]]), nodes([targets[target]]), syn_spec=synapse)
            return
        ((kind, count),) = rule.items()
        name, key = RANDOM_RULES[kind]
        synapse = {
            "synapse_model": self._synapse_model(projection.get("plasticity"), targets),
            "weight": weight(projection["weight"], self._unit(targets)),
            "delay": delay(projection["delay"], self.model.steps),
        }
        nest.Connect(nodes(sources), nodes(targets), {"rule": name, key: count}, synapse)

    def _synapse_model(self, plasticity: Table | None, targets: list[int]) -> str:
        """Only STDP with time constants of 20 ms, in NEST's leanest form. Its delays are always dendritic."""
        if plasticity is None:
            return self.synapse_model
        name = f"plastic{len(nest.synapse_models)}"
        params = {key: float(plasticity[key]) for key in ("mu_plus", "mu_minus")}
        params |= {"lambda": plasticity["A_plus"], "alpha": plasticity["A_minus"] / plasticity["A_plus"]}
        params |= {"Wmax": plasticity["w_max"] * self._unit(targets)}
        nest.CopyModel(self.synapse_model.replace("static_synapse", "stdp_synapse_hom"), name, params)
        return name

    def _drive(self, to: str, poisson: Table) -> None:
        targets = self.model.group(to, takes_input=True)
        generator = nest.Create("poisson_generator", params={"rate": poisson["rate"]})
        nest.Connect(generator, nodes(targets), syn_spec={"weight": poisson["weight"] * self._unit(targets)})
