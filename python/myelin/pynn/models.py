"""The cell and synapse types. The model file already has PyNN's names and units."""

from typing import Any

from pyNN import connectors
from pyNN.standardmodels import ModelNotAvailable, cells, electrodes, receptors, synapses

from .composed import PointNeuron
from .same_names import SameNames
from .simulator import state


class IF_curr_exp(SameNames, cells.IF_curr_exp):
    pass


class IF_curr_delta(SameNames, cells.IF_curr_delta):
    pass


class IF_curr_alpha(SameNames, cells.IF_curr_alpha):
    pass


class IF_cond_exp(SameNames, cells.IF_cond_exp):
    pass


class IF_cond_alpha(SameNames, cells.IF_cond_alpha):
    pass


class EIF_cond_exp_isfa_ista(SameNames, cells.EIF_cond_exp_isfa_ista):
    pass


class HH_cond_exp(SameNames, cells.HH_cond_exp):
    receptor_types = ("excitatory", "inhibitory")  # there are no gap junctions


class Izhikevich(SameNames, cells.Izhikevich):
    pass


class SpikeSourcePoisson(SameNames, cells.SpikeSourcePoisson):
    pass


class SpikeSourceArray(SameNames, cells.SpikeSourceArray):
    def __init__(self, **parameters: Any) -> None:
        super().__init__(**with_rows_listed(parameters))


def with_rows_listed(parameters: dict[str, Any]) -> dict[str, Any]:
    """PyNN takes a list of spike times for each cell, but not a matrix."""
    return {
        name: list(value) if getattr(value, "ndim", 0) == 2 else value for name, value in parameters.items()
    }


class WithLeastDelay:
    def _get_minimum_delay(self) -> float:
        return state.given_min_delay or state.dt


class StaticSynapse(WithLeastDelay, SameNames, synapses.StaticSynapse):
    pass


_CELLS = (
    IF_curr_exp,
    IF_curr_delta,
    IF_curr_alpha,
    IF_cond_exp,
    IF_cond_alpha,
    EIF_cond_exp_isfa_ista,
    HH_cond_exp,
    Izhikevich,
    SpikeSourcePoisson,
    SpikeSourceArray,
)


def list_standard_models() -> list[str]:
    return [cell.__name__ for cell in _CELLS]


def cell_name(celltype: object) -> str:
    for cell in (*_CELLS, PointNeuron):
        if isinstance(celltype, cell):
            return str(cell.__name__)
    supported = ", ".join(list_standard_models())
    raise NotImplementedError(
        f"{type(celltype).__name__} is not a cell of myelin.pynn, which has {supported}"
    )


def has_equations(celltype: object) -> bool:
    """Whether the model has it as equations, with named receptors."""
    return isinstance(celltype, HH_cond_exp | PointNeuron)


def unavailable(name: str) -> type:
    """Stands in for the rest of PyNN's standard classes, and refuses to be instantiated."""
    homes = (cells, synapses, electrodes, receptors, connectors)
    if any(getattr(getattr(home, name, None), "__module__", "") == home.__name__ for home in homes):
        return type(name, (ModelNotAvailable,), {})
    raise AttributeError(f"module 'myelin.pynn' has no attribute {name!r}")
