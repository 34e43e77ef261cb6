"""Runs a model of own cells in Brian2, in double precision.

The model is a parsed file with one module, whose projections are lists and whose values are not drawn.
"""

import re
from importlib.machinery import SourceFileLoader
from unittest import mock

import numpy as np

_get_code = SourceFileLoader.get_code


def _code_for_new_numpy(loader, name):
    """Brian2's last release for Python 3.11 names ndarray.ptp, which NumPy 2.4 has only as a function."""
    if name != "brian2.units.fundamentalunits":
        return _get_code(loader, name)
    return loader.source_to_code(loader.get_source(name).replace("np.ndarray.ptp", "np.ptp"), loader.path)


with mock.patch.object(SourceFileLoader, "get_code", _code_for_new_numpy):
    import brian2
    from brian2 import ms

brian2.prefs.codegen.target = "numpy"


def _with_units(equation):
    formula, _, remark = equation.partition(":")
    left, _, right = formula.partition("=")
    if "/dt" not in left:
        return f"{formula} : 1"
    return f"{left} = ({right})/ms : 1" + (" (unless refractory)" if "unless" in remark else "")


def _bare_time(text):
    return text and re.sub(r"(?<!/)\b(d?t)\b", r"(\1/ms)", text)


def _cells(cell, population):
    params = cell.get("params", {}) | population.get("params", {})
    lines = [*re.split("[;\n]", _bare_time(cell["equations"]).strip()), *params, "I"]
    refractory = cell.get("refractory", False)
    if refractory is not False and not re.search("[<>]", str(refractory)):
        refractory = f"({refractory})*ms"
    group = brian2.NeuronGroup(
        population["size"],
        "\n".join(map(_with_units, lines)),
        threshold=_bare_time(cell["threshold"]),
        reset=_bare_time(cell.get("reset")),
        refractory=refractory,
        method=cell.get("method", ("exact", "euler")),
    )
    for name, value in (params | cell.get("initial", {}) | population.get("initial", {})).items():
        setattr(group, name, value["values"] if isinstance(value, dict) else value)
    if "each_step" in cell:
        group.run_regularly(cell["each_step"])
    return group


def _sources(population):
    trains = population["params"]["spike_ticks"]
    neurons = [neuron for neuron, train in enumerate(trains) for _ in train]
    return brian2.SpikeGeneratorGroup(len(trains), neurons, np.concatenate(trains) * ms)


def brian_spikes(model, ticks):
    """Each as (step, population, neuron), sorted."""
    brian2.defaultclock.dt = model["step"] * ms
    defined = {cell["name"]: cell for cell in model["cell"]}
    populations = {each["name"]: each for each in model["module"][0]["population"]}
    groups = {
        name: _cells(defined[each["cell"]], each) if each["cell"] in defined else _sources(each)
        for name, each in populations.items()
    }
    monitors = {name: brian2.SpikeMonitor(group) for name, group in groups.items()}
    network = brian2.Network(*groups.values(), *monitors.values())
    for stimulus in model.get("stimulus", []):
        groups[stimulus["to"].split(".")[1]].I += stimulus["current"]
    for projection in model["projection"]:
        source, target = (projection[end].split(".")[1] for end in ("from", "to"))
        variables = defined[populations[target]["cell"]]["receptors"]
        on_pre = [
            f"{variables[name]}_post += {factor}*weight" for name, factor in projection["receptor"].items()
        ]
        synapses = brian2.Synapses(groups[source], groups[target], "weight : 1", on_pre="\n".join(on_pre))
        sources, targets, weights, delays = map(np.array, zip(*projection["connect"]["list"]))
        synapses.connect(i=sources, j=targets)
        synapses.weight, synapses.delay = weights, delays * ms
        network.add(synapses)
    network.run(ticks * ms, namespace={})
    return sorted(
        (round(time / model["step"]), name, int(neuron))
        for name, monitor in monitors.items()
        for time, neuron in zip(monitor.t / ms, monitor.i)
    )
