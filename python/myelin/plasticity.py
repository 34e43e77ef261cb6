"""Rules of plasticity, for Model.project. Keywords are the keys of the model file, with its defaults."""

from collections.abc import Mapping
from typing import Any, Literal

from .model import Group, Plasticity
from .rules import Number

DelayIs = Literal["axonal", "dendritic"]


def stdp(*, w_max: float, delay_is: DelayIs, **keys: float) -> Plasticity:
    """Also w_min, tau_plus, tau_minus, A_plus, A_minus, mu_plus, mu_minus and pre_offset.

    A_plus, A_minus and pre_offset are all shares of w_max.
    """
    return {"rule": "stdp", "w_max": w_max, "delay_is": delay_is, **keys}


def dopamine(*, w_max: float, delay_is: DelayIs, modulator: Mapping[str, Any], **keys: float) -> Plasticity:
    """`modulator` is {"sensor": name} or {"from": group, "delay": ticks}.

    Also w_min, tau_plus, tau_minus, A_plus, A_minus, tau_c, tau_n and b.
    """
    return {"rule": "dopamine", "w_max": w_max, "delay_is": delay_is, "modulator": modulator, **keys}


def teacher(*, w_max: float, teacher: Mapping[str, Group | int], **keys: float) -> Plasticity:
    """`teacher` is {"from": group, "delay": ticks}. Also w_min, A_plus, A_minus, onset and peak."""
    return {"rule": "teacher", "w_max": w_max, "teacher": teacher, **keys}


def tsodyks(**keys: Number) -> Plasticity:
    """Takes U, tau_rec, tau_facil and tau_psc. The first three may be distributions, drawn by synapse."""
    return {"rule": "tsodyks", **keys}
