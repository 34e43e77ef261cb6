"""Where the populations go: modules in the order of first use, and populations in the order of creation."""

from typing import Any

from ..model import Model
from .composed import PointNeuron
from .populations import Population
from .simulator import state


def by_module() -> dict[str, list[Population]]:
    modules: dict[str, list[Population]] = {}
    for population in state.all(Population):
        modules.setdefault(population.module, []).append(population)
    return modules


def model_with(keys: dict[Population, dict[str, Any]], interventions: dict[str, int] | None = None) -> Model:
    """The modules and populations, each with those keys of its table."""
    model = Model(state.seed(), step=state.dt if state.dt < 1 else None)
    tables: list[dict[str, Any]] = []
    for name, populations in by_module().items():
        module = model.module(name, interventions=interventions)
        for population in populations:
            cell = population.cell
            if isinstance(population.celltype, PointNeuron):
                table = population.celltype.table()
                if table not in tables:
                    model.cell(f"{cell}-{len(tables)}", **table)
                    tables.append(table)
                cell = f"{cell}-{tables.index(table)}"
            module.population(population.name, population.size, cell, **keys.get(population, {}))
    return model


def bare_model() -> Model:
    """Enough to draw synapses."""
    arrays = [each for each in state.all(Population) if each.cell == "SpikeSourceArray"]
    return model_with({each: {"params": {"spike_ticks": [[]] * each.size}} for each in arrays})
