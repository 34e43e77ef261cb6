"""PointNeuron: a membrane with any number of receptors. It becomes a [[cell]] of the model."""

import re
from typing import Any

from pyNN.parameters import ParameterSpace
from pyNN.standardmodels import cells, receptors

from .same_names import SameNames

_MEMBRANE = "dv/dt = ({})/tau_m + ({})/cm : unless refractory"
_DECAY = "d@{0}/dt = -@{0}/@{1}"
_CONDUCTED = "@gsyn*(@e_syn - capped)"


class LIF(SameNames, cells.LIF):
    equations = "capped = min(v, v_thresh)"
    leak, current = "v_rest - capped", "i_offset + I"
    threshold, reset = "v >= v_thresh", "v = v_reset"


class AdExp(SameNames, cells.AdExp):
    # As in NEST, nothing sees a potential above the spike's.
    equations = "capped = min(v, v_spike); dw/dt = (a/1000*(capped - v_rest) - w)/tau_w"
    leak = "v_rest - capped + delta_T*exp(min((capped - v_thresh)/max(delta_T, 1e-6), 40))"
    current = "i_offset + I - w"
    threshold, reset = "v >= v_spike or delta_T == 0 and v >= v_thresh", "v = v_reset; w += b"


# In these texts, @ stands for the receptor's prefix.
class CurrExpPostSynapticResponse(SameNames, receptors.CurrExpPostSynapticResponse):
    equations, current, receiving = _DECAY.format("isyn", "tau_syn"), "@isyn", "@isyn"


class CondExpPostSynapticResponse(SameNames, receptors.CondExpPostSynapticResponse):
    equations, current, receiving = _DECAY.format("gsyn", "tau_syn"), _CONDUCTED, "@gsyn"


class CondAlphaPostSynapticResponse(SameNames, receptors.CondAlphaPostSynapticResponse):
    equations = "d@gsyn/dt = (exp(1)*@rise - @gsyn)/@tau_syn; " + _DECAY.format("rise", "tau_syn")
    current, receiving = _CONDUCTED, "@rise"


class CondBetaPostSynapticResponse(SameNames, receptors.CondBetaPostSynapticResponse):
    # The factor makes the weight the peak, also if the two times are equal.
    equations = (
        "d@gsyn/dt = (exp(1/exprel(log(@tau_rise/@tau_decay)))*@rise - @gsyn)/@tau_decay; "
        + _DECAY.format("rise", "tau_rise")
    )
    current, receiving = _CONDUCTED, "@rise"


# As pyNN.nest calls them.
ExpPSR = CondExpPostSynapticResponse
AlphaPSR = CondAlphaPostSynapticResponse
BetaPSR = CondBetaPostSynapticResponse


class PointNeuron(SameNames, cells.PointNeuron):
    """Its receptors' parameters and variables have names such as "AMPA.tau_syn"."""

    def __init__(self, neuron: Any, **responses: Any) -> None:
        if not isinstance(neuron, LIF | AdExp) or not all(
            hasattr(each, "receiving") for each in responses.values()
        ):
            raise NotImplementedError(
                "a PointNeuron takes myelin.pynn's LIF or AdExp, and its post-synaptic responses"
            )
        for name in responses:
            if not re.fullmatch(r"[A-Za-z_][A-Za-z0-9_]*", name):
                raise ValueError(f"the receptor {name!r} needs a name of letters, digits and _")
        super().__init__(neuron, **responses)
        values = dict(neuron.parameter_space.items())
        for name, response in responses.items():
            values |= {
                f"{name}.{key}": value
                for key, value in response.parameter_space.items()
                if key != "locations"
            }
        self.parameter_space = ParameterSpace(values, dict.fromkeys(values, float))

    @property
    def recordable(self) -> list[str]:
        return ["spikes", *self.default_initial_values]

    def get_schema(self) -> dict[str, type]:
        return dict(self.parameter_space.schema)

    def get_parameter_names(self) -> list[str]:
        return list(self.get_schema())

    def table(self) -> dict[str, Any]:
        """The keys of its [[cell]], but for the name."""
        neuron, responses = self.neuron, self.post_synaptic_receptors

        def texts(key: str) -> list[str]:
            return [getattr(each, key).replace("@", in_model(f"{name}.")) for name, each in responses.items()]

        is_linear = isinstance(neuron, LIF) and not any(each.conductance_based for each in responses.values())
        membrane = _MEMBRANE.format(neuron.leak, " + ".join([neuron.current, *texts("current")]))
        return {
            "equations": "\n".join(
                [membrane, "capped = v" if is_linear else neuron.equations, *texts("equations")]
            ),
            "threshold": neuron.threshold,
            "reset": neuron.reset,
            "refractory": "ceil(tau_refrac/dt + 0.999)*dt",
            "receptors": dict(zip(responses, texts("receiving"))),
            "params": dict.fromkeys(map(in_model, self.get_schema()), 1),
            **({"method": "exact"} if is_linear else {"method": "rk4", "max_step": 0.25}),
        }


def in_model(name: str) -> str:
    """Of a parameter or a variable."""
    return name.replace(".", "__")
