"""Synapse types that change, and the model file's rule for each."""

from collections.abc import Collection
from typing import Any, ClassVar

import numpy as np
from pyNN.parameters import LazyArray
from pyNN.standardmodels import build_translations, synapses

from .. import plasticity as rules
from ..model import Plasticity
from .models import StaticSynapse, WithLeastDelay
from .same_names import SameNames
from .units import takes_units

_DELAY_IS: dict[float, rules.DelayIs] = {0: "axonal", 1: "dendritic"}


class TsodyksMarkramSynapse(WithLeastDelay, SameNames, synapses.TsodyksMarkramSynapse):
    pass


class SpikePairRule(SameNames, synapses.SpikePairRule):
    pass


class Vogels2011Rule(SameNames, synapses.Vogels2011Rule):
    """`rho` is in kHz, as on pyNN.neuron. PyNN's default of 3 is the paper's rate in Hz."""

    default_parameters: ClassVar = {**synapses.Vogels2011Rule.default_parameters, "rho": 0.003}


class AdditiveWeightDependence(SameNames, synapses.AdditiveWeightDependence):
    extra_parameters: ClassVar = {"mu_plus": 0.0, "mu_minus": 0.0}


class MultiplicativeWeightDependence(SameNames, synapses.MultiplicativeWeightDependence):
    extra_parameters: ClassVar = {"mu_plus": 1.0, "mu_minus": 1.0}


class AdditivePotentiationMultiplicativeDepression(
    SameNames, synapses.AdditivePotentiationMultiplicativeDepression
):
    extra_parameters: ClassVar = {"mu_plus": 0.0, "mu_minus": 1.0}


class GutigWeightDependence(SameNames, synapses.GutigWeightDependence):
    pass


class STDPMechanism(WithLeastDelay, synapses.STDPMechanism):
    __init__ = takes_units(synapses.STDPMechanism.__init__)

    def __copy__(self) -> "STDPMechanism":
        """Checked anew, since the script may have given it other parts."""
        other = object.__new__(type(self))
        other.__dict__.update(self.__dict__)
        other._build_translations()
        return other

    def _build_translations(self) -> None:
        """PyNN's own would add to a table that all mechanisms share."""
        if not isinstance(self.timing_dependence, SpikePairRule | Vogels2011Rule):
            raise NotImplementedError(
                "an STDPMechanism needs myelin.pynn's SpikePairRule or Vogels2011Rule as timing_dependence"
            )
        if not isinstance(self.weight_dependence, SameNames):
            raise NotImplementedError("an STDPMechanism needs one of myelin.pynn's four weight dependences")
        if isinstance(self.timing_dependence, Vogels2011Rule) and not isinstance(
            self.weight_dependence, AdditiveWeightDependence
        ):
            raise NotImplementedError("Vogels2011Rule needs an AdditiveWeightDependence")
        if self.voltage_dependence is not None:
            raise NotImplementedError("voltage_dependence is not supported")
        shared_value("dendritic_delay_fraction", self.dendritic_delay_fraction)
        self.translations = build_translations(*((name, name) for name in self.get_parameter_names()))


SYNAPSE_TYPES = (StaticSynapse, STDPMechanism, TsodyksMarkramSynapse)


def shared_value(name: str, value: Any) -> float:
    """Of a parameter that all of a projection's synapses share."""
    array = LazyArray(value) if not isinstance(value, LazyArray) else value
    if not isinstance(array.base_value, int | float | np.number | np.ndarray | list):
        values = np.empty(0)
    else:
        values = np.asarray(array._apply_operations(np.asarray(array.base_value, float), simplify=True))
    if len(distinct := np.unique(values[~np.isnan(values)])) != 1:
        raise NotImplementedError(f"{name} must be one number for all of a projection's synapses")
    if name == "dendritic_delay_fraction" and distinct[0] not in _DELAY_IS:
        raise NotImplementedError(f"a {name} of {distinct[0]:g} is not supported: it must be 0 or 1")
    return float(distinct[0])


def shared_parameters(synapse_type: Any, drawn: Collection[str]) -> dict[str, float]:
    space = synapse_type.parameter_space
    return {
        name: shared_value(name, value)
        for name, value in space.items()
        if name not in ("weight", "delay", *drawn)
    }


def rule_of(synapse_type: Any, shared: dict[str, float], sign: int) -> Plasticity | None:
    """`sign` turns PyNN's weights into the model file's."""
    if isinstance(synapse_type, TsodyksMarkramSynapse):
        return rules.tsodyks(**shared)
    if not isinstance(synapse_type, STDPMechanism):
        return None
    keys = {**synapse_type.weight_dependence.extra_parameters, **shared}
    delay_is = _DELAY_IS[keys.pop("dendritic_delay_fraction")]
    w_min, w_max = sign * keys.pop("w_min"), sign * keys.pop("w_max")
    if isinstance(synapse_type.timing_dependence, Vogels2011Rule):
        keys = _vogels_keys(keys["tau"], keys["eta"] / abs(w_max or 1), keys["rho"])
    return rules.stdp(w_min=w_min + 0.0, w_max=w_max, delay_is=delay_is, **keys)


def _vogels_keys(tau: float, share: float, rho: float) -> dict[str, float]:
    if not 0 <= rho < 1:
        raise ValueError(f"rho is the target rate in kHz, such as 0.003 for 3 Hz, and cannot be {rho:g}")
    return {
        "tau_plus": tau,
        "tau_minus": tau,
        "A_plus": share,
        "A_minus": -share,
        "pre_offset": -2 * rho * tau * share,
    }
