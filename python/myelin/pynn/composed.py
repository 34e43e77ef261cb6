"""PointNeuron: a membrane with any number of receptors. It becomes a [[cell]] of the model."""

import re
from typing import Any

from pyNN.parameters import ParameterSpace
from pyNN.standardmodels import cells, receptors

from . import membrane_step
from .same_names import SameNames
from .simulator import state

# As in the library's cells and in NEST, each spike fixes it: to the microsecond, and then up to steps.
_REFRACTORY_TIME = "(ceil((floor(1000*tau_refrac + 0.5) - 0.501)/(1000*dt)) + 1.5)*dt"
_DECAY = "d@{0}/dt = -@{0}/@{1}"
# What is left of a decaying 1 after a part of a step, and its mean over that part.
_FALLING = "@left = exp(-part/@{0}); @mean = exprel(-part/@{0})"


class LIF(SameNames, cells.LIF):
    equations, one_part, each_step = "", membrane_step.LEAKY, ""
    threshold, reset = "v >= v_thresh", "v = v_reset"


class AdExp(SameNames, cells.AdExp):
    equations = (
        "w_slope = (a/1000*(v - v_rest) - w)/tau_w; dw/dt = w_slope; fired : 1; w_jump : 1"
        + membrane_step.ADAPTIVE_START
    )
    one_part, each_step = membrane_step.ADAPTIVE, membrane_step.ADAPTIVE_END
    # As in NEST, a sharp threshold is tested only at the end of a step.
    threshold = "fired > 0 or delta_T <= 0 and v >= v_thresh"
    reset = "v = v_reset + goes_on*(v - v_reset); w += w_jump"


# In these texts, @ stands for the receptor's prefix.
class _Decaying:
    receiving: str
    constants = _FALLING.format("tau_syn")

    def mean_in(self, part: int) -> str:
        return self.receiving + "*@left" * part + "*@mean"


class _Rising:
    """A conductance that follows a decaying `rise`."""

    receiving = "@rise"

    @staticmethod
    def texts(factor: str, rise: str, decay: str) -> tuple[str, str]:
        """`made` is what a rise of 1 makes of it in a part of a step, also if the two times are equal."""
        return (
            f"d@gsyn/dt = ({factor}*@rise - @gsyn)/@{decay}; " + _DECAY.format("rise", rise),
            f"{_FALLING.format(decay)}; @fade = exp(-part/@{rise}); "
            f"@made = {factor}*part/@{decay}*max(@left, @fade)*exprel(-part*abs(1/@{rise} - 1/@{decay})); "
            f"@mean_made = {factor}*exprel(-part/@{rise}) - @made*@{decay}/part",
        )

    def mean_in(self, part: int) -> str:
        conductance, rise = "@gsyn", "@rise"
        for _ in range(part):
            conductance, rise = f"({conductance}*@left + {rise}*@made)", f"{rise}*@fade"
        return f"({conductance}*@mean + {rise}*@mean_made)"


class CurrExpPostSynapticResponse(_Decaying, SameNames, receptors.CurrExpPostSynapticResponse):
    equations, receiving = _DECAY.format("isyn", "tau_syn"), "@isyn"


class CondExpPostSynapticResponse(_Decaying, SameNames, receptors.CondExpPostSynapticResponse):
    equations, receiving = _DECAY.format("gsyn", "tau_syn"), "@gsyn"


class CondAlphaPostSynapticResponse(_Rising, SameNames, receptors.CondAlphaPostSynapticResponse):
    equations, constants = _Rising.texts("exp(1)", "tau_syn", "tau_syn")


class CondBetaPostSynapticResponse(_Rising, SameNames, receptors.CondBetaPostSynapticResponse):
    # The factor makes the weight the peak, also if the two times are equal.
    equations, constants = _Rising.texts("exp(1/exprel(log(@tau_rise/@tau_decay)))", "tau_rise", "tau_decay")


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

        def means(part: int) -> tuple[str, str]:
            conductances, currents = [], []
            for name, response in responses.items():
                mean = response.mean_in(part).replace("@", in_model(f"{name}."))
                if response.conductance_based:
                    conductances.append(mean)
                    mean += in_model(f"*({name}.e_syn - v)")
                currents.append(mean)
            return " + ".join(conductances) or "0", " + ".join(currents) or "0"

        keys: dict[str, Any] = {}
        if isinstance(neuron, LIF) and not any(each.conductance_based for each in responses.values()):
            current = " + ".join(["i_offset + I", *texts("receiving")])
            membrane = [f"dv/dt = (v_rest - v)/tau_m + ({current})/cm : unless refractory"]
        else:
            parts = membrane_step.parts_in(state.dt)
            membrane = [
                "dv/dt = v_slope : unless refractory; v_slope : 1",
                neuron.equations,
                *texts("constants"),
            ]
            membrane += membrane_step.equations_of(neuron.one_part, parts, means)
            keys["each_step"] = f"v_slope = moved{parts}/dt" + neuron.each_step.format(parts)
            keys["max_step"] = membrane_step.LONGEST_STEP
        return {
            "equations": "\n".join([*membrane, *texts("equations"), "refractory_time : 1"]),
            "threshold": neuron.threshold,
            "reset": f"{neuron.reset}; refractory_time = {_REFRACTORY_TIME}",
            "refractory": "refractory_time",
            "receptors": dict(zip(responses, texts("receiving"))),
            "params": dict.fromkeys(map(in_model, self.get_schema()), 1),
            "method": "exact",
            **keys,
        }


def in_model(name: str) -> str:
    """Of a parameter or a variable."""
    return name.replace(".", "__")
