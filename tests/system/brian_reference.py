"""Runs a model of own cells and rules in Brian2, in double precision.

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


def _learning(rule, plasticity, groups, ends, receptor):
    """The synapses, and those that modulate them. Only equations that Brian2 takes so are event-driven."""
    lines = re.split("[;\n]", rule["equations"].strip())
    modulator = plasticity.get("modulator")
    lines += [f"dM/dt = -M/{modulator['tau']}"] if modulator else []
    lines += [] if "dw/dt" in rule["equations"] else ["w"]
    driven = "clock-driven" if "dw/dt" in rule["equations"] else "event-driven"
    on_pre = rule["on_pre"] + ("" if re.search(r"\bpost\b", rule["on_pre"]) else "\npost += w")
    synapses = brian2.Synapses(
        *ends,
        "\n".join(_with_units(line) + (f" ({driven})" if "/dt" in line else "") for line in lines),
        on_pre=_bare_time(re.sub(r"\bpost\b", f"{receptor}_post", on_pre)),
        on_post=_bare_time(rule["on_post"]),
        namespace=rule.get("params", {}),
        method="rk4",
    )
    # A step's spikes then find clock-driven variables at their own time, like event-driven ones.
    if synapses.state_updater:
        synapses.state_updater.when = "end"
    if not modulator:
        return synapses, None
    source = groups[modulator["from"].split(".")[1]]
    return synapses, brian2.Synapses(
        source, synapses, on_pre=f"M_post += 1.0/{modulator['tau']}", delay=modulator["delay"] * ms
    )


def brian_spikes(model, ticks):
    return brian_run(model, ticks)[0]


def brian_run(model, ticks):
    """The spikes, each as (step, population, neuron) and sorted, and each projection's weights as listed."""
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
    projections = []
    for projection in model["projection"]:
        source, target = (projection[end].split(".")[1] for end in ("from", "to"))
        variables = defined[populations[target]["cell"]]["receptors"]
        on_pre = [
            f"{variables[name]}_post += {factor}*weight" for name, factor in projection["receptor"].items()
        ]
        ends, rule, modulating = (groups[source], groups[target]), {}, None
        if plasticity := projection.get("plasticity"):
            rule = next(each for each in model["synapse"] if each["name"] == plasticity["rule"])
            (receptor,) = projection["receptor"]
            synapses, modulating = _learning(rule, plasticity, groups, ends, variables[receptor])
        else:
            synapses = brian2.Synapses(*ends, "weight : 1", on_pre="\n".join(on_pre))
        sources, targets, weights, delays = map(np.array, zip(*projection["connect"]["list"]))
        synapses.connect(i=sources, j=targets)
        weight = synapses.w if rule else synapses.weight
        weight[:], synapses.delay = weights, delays * ms
        for name, value in rule.get("initial", {}).items():
            setattr(synapses, name, value)
        network.add(synapses)
        if modulating is not None:
            modulating.connect()
            network.add(modulating)
        projections.append(weight)
    network.run(ticks * ms, namespace={})
    spikes = sorted(
        (round(time / model["step"]), name, int(neuron))
        for name, monitor in monitors.items()
        for time, neuron in zip(monitor.t / ms, monitor.i)
    )
    return spikes, [np.array(weight[:]) for weight in projections]
