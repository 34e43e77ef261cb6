"""The step of a PointNeuron's membrane that has conductances or an exponential term, as equations.

None of the methods of own cells serves: the explicit ones are unstable under strong conductances, and none
finds a spike within a step, as NEST does. So `each_step` works out the membrane's mean slope, in parts that
each have a closed form. What remains is linear, and the method `exact` solves it, receptors included.
"""

import math
from collections.abc import Callable

LONGEST_STEP = 0.25
_LONGEST_PART = 0.05

# For a part of a step, by its number: the receptors' mean conductance, and their current at `v`.
Means = Callable[[int], tuple[str, str]]

# In these texts {0} is the part's number and {1} the next's. `moved` is how far v has come at a part's start.
_LINEAR = """
rate{0} = 1/tau_m + ({conductance})/cm
push{0} = (v_rest - v)/tau_m + (i_offset + I + {current})/cm
"""
LEAKY = "moved{1} = moved{0} + (push{0} - rate{0}*moved{0})*part*exprel(-rate{0}*part)"

ADAPTIVE_START = """
sharpness = 1/max(delta_T, 1e-6)
to_peak = v_spike - v
to_reset = v_reset - v
rise_at_reset = delta_T/tau_m*exp(min((v_reset - v_thresh)*sharpness, 40))
goes_on = tau_refrac <= 0 and delta_T > 0  # from its reset, for the rest of the step
spikes0 = 0
early0 = 0
area0 = 0
"""
# Strang's splitting: half a linear part, the exponential term alone, and the other half. That term takes v to
# infinity within the part if `burst` reaches 1. `share` is how much of the part comes before a spike.
ADAPTIVE = """
force{0} = push{0} - (w + w_slope*({0} + 0.5)*part + b*spikes{0})/cm
half{0} = part/2*exprel(-rate{0}*part/2)
first{0} = moved{0} + (force{0} - rate{0}*moved{0})*half{0}
burst{0} = (delta_T > 0)*part/tau_m*exp(min((v - v_thresh + first{0})*sharpness, 40))
second{0} = first{0} - delta_T*log(max(1 - burst{0}, 1e-30))
third{0} = second{0} + (force{0} - rate{0}*second{0})*half{0}
fires{0} = (burst{0} >= 1 or third{0} >= to_peak or moved{0} >= to_peak) and spikes{0} == 0 and delta_T > 0
share{0} = clip(min((to_peak - moved{0})/max(2*(first{0} - moved{0}) + delta_T*burst{0}, 1e-9),
    (1 - exp(min((first{0} - to_peak)*sharpness, 0)))/max(burst{0}, 1e-9)), 0, 1)
rest{0} = (1 - share{0})*part
anew{0} = to_reset + (force{0} - b/cm - rate{0}*to_reset + rise_at_reset)*rest{0}*exprel(-rate{0}*rest{0})
moved{1} = min(fires{0}*anew{0} + (1 - fires{0})*third{0}, to_peak)
spikes{1} = spikes{0} + fires{0}
early{1} = early{0} + fires{0}*({0} + share{0})*part
area{1} = area{0} + (1 - spikes{1})*(moved{0} + moved{1})/2*part
    + fires{0}*share{0}*part*min(moved{0} + delta_T, to_peak)
"""
# w has followed a straight line to the step's last v. At a spike it gets what the true course adds to that.
ADAPTIVE_END = """
fired = spikes{0}
w_jump = b + spikes{0}*(b*expm1((early{0} - dt)/tau_w) + a/1000/tau_w*(area{0} - moved{0}*dt/2
    + (dt - early{0})*(to_reset + goes_on*(moved{0} - to_reset)/2)))
"""


def parts_in(step: float) -> int:
    return math.ceil(round(min(step, LONGEST_STEP) / _LONGEST_PART, 6))


def equations_of(one_part: str, parts: int, means: Means) -> list[str]:
    lines = [f"part = dt/{parts}", "moved0 = 0"]
    for part in range(parts):
        conductance, current = means(part)
        lines.append((_LINEAR + one_part).format(part, part + 1, conductance=conductance, current=current))
    return lines
