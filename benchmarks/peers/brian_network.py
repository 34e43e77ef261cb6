"""Times a model like `region` in Brian2's C++ standalone mode.

It takes IF_curr_exp cells that share their parameters, fixed out-degrees and steady Poisson stimuli,
and additive or multiplicative STDP with time constants of 20 ms, or a rule of the model's own with traces.
"""

import math
import tempfile
from typing import Any

import brian2 as b2
import numpy as np

from peers.model_file import ModelFile, Table

# Without units, in ms, mV, nA and nF. `v` counts from rest.
EQUATIONS = """
dv/dt = (-v / tau_m + (exc + inh) / c_m) / ms : 1 (unless refractory)
dexc/dt = -exc / tau_syn_E / ms : 1
dinh/dt = -inh / tau_syn_I / ms : 1
"""
# One trace for each neuron is Brian2's fastest STDP, though it leaves the delays out of the pairs.
TRACE = "drecent/dt = -recent / (20 * ms) : 1"
# By the exponent.
DEPRESSION = (
    "w = clip(w - {A_minus} * {w_max} * recent_post, 0, {w_max})\n",
    "w = clip(w - {A_minus} * w * recent_post, 0, {w_max})\n",
)
POTENTIATION = (
    "w = clip(w + {A_plus} * {w_max} * recent_pre, 0, {w_max})",
    "w = clip(w + {A_plus} * ({w_max} - w) * recent_pre, 0, {w_max})",
)
POISSON_SOURCES = 1000  # Brian2 draws a binomial count


def part(cells: Any, neurons: list[int]) -> Any:
    return cells if len(neurons) == len(cells) else cells[neurons[0] : neurons[-1] + 1]


def create(model: ModelFile) -> Any:
    first = model.populations[0]
    if any((each.cell, each.params) != ("IF_curr_exp", first.params) for each in model.populations):
        raise ValueError("every population must be of the same IF_curr_exp cell")
    params = first.params
    learns = not model.all("synapse") and any("plasticity" in each for each in model.all("projection"))
    cells = b2.NeuronGroup(
        model.size,
        EQUATIONS + (TRACE if learns else ""),
        threshold="v >= v_thresh - v_rest",
        reset="v = v_reset - v_rest" + ("; recent += 1" if learns else ""),
        refractory=(math.ceil(params["tau_refrac"]) + 1) * b2.ms,  # Brian2 counts the spike's own tick
        method="exact",
        namespace=params | {"c_m": params["cm"]},  # to Brian2, cm is a length
    )
    low, high = first.initial["v"]["uniform"]
    cells.v = f"{low - params['v_rest']} + {high - low} * rand()"
    return cells


def learning(model: ModelFile, rule: Table | None) -> tuple[str, str, str | None]:
    """A synapse's equations, on_pre and on_post."""
    if not rule:
        return "", "", None
    for own in model.all("synapse"):
        slopes = (line.split("=") for line in own["equations"].split(";"))
        equations = "\n".join(f"{left} = ({right}) / ms : 1 (event-driven)" for left, right in slopes)
        return equations, own["on_pre"] + "\n", own["on_post"]
    return "", DEPRESSION[rule["mu_minus"]].format(**rule), POTENTIATION[rule["mu_plus"]].format(**rule)


def connect(model: ModelFile, cells: Any, projection: Table) -> Any:
    """Brian2 delivers after the update, as NEST does for these cells, so the delays carry over."""
    mean, sd = projection["weight"]["normal"]
    delay = projection["delay"]
    equations, on_pre, on_post = learning(model, projection.get("plasticity"))
    synapses = b2.Synapses(
        part(cells, model.group(projection["from"])),
        part(cells, model.group(projection["to"])),
        "w : 1\n" + equations,
        on_pre=on_pre + ("exc_post += w" if mean > 0 else "inh_post += w"),
        on_post=on_post,
        delay=None if isinstance(delay, dict) else delay * b2.ms,
    )
    synapses.connect(j=f"k for k in sample(N_post, size={projection['connect']['fixed_outdegree']})")
    synapses.w = f"{mean} + {sd} * randn()"
    if isinstance(delay, dict):
        least, most = delay["uniform"]
        synapses.delay = f"({least} + int({most - least + 1} * rand())) * ms"
    return synapses


def time_brian(model: ModelFile, threads: int, warm_up: int, ticks: int) -> tuple[float, int]:
    """The seconds that `ticks` took after the warm-up, and their spikes."""
    b2.set_device("cpp_standalone", build_on_run=False)
    b2.device.reinit()
    b2.device.activate(build_on_run=False)
    b2.prefs.core.default_float_dtype = np.float32
    b2.prefs.devices.cpp_standalone.openmp_threads = threads if threads > 1 else 0
    b2.defaultclock.dt = 1 * b2.ms
    cells = create(model)
    monitor = b2.SpikeMonitor(cells)
    network = b2.Network(cells, monitor, [connect(model, cells, each) for each in model.all("projection")])
    for stimulus in model.all("stimulus"):
        rate, weight = stimulus["poisson"]["rate"] / POISSON_SOURCES * b2.Hz, stimulus["poisson"]["weight"]
        targets = part(cells, model.group(stimulus["to"]))
        network.add(b2.PoissonInput(targets, "exc", POISSON_SOURCES, rate, weight))
    network.run(warm_up * b2.ms, namespace={})
    network.run(ticks * b2.ms, namespace={})
    with tempfile.TemporaryDirectory(prefix="brian-") as folder:
        b2.device.build(folder, with_output=False)
        return b2.device._last_run_time, int(np.sum(monitor.t_[:] * 1000 > warm_up - 0.5))
