"""set(tau_refrac=...) between two run() calls also changes a PointNeuron's refractory period under way.

What happens: a cell fires at 13.9 ms with a tau_refrac of 10. At 16 ms the script sets 1. The PointNeuron is
free at once, and fires about 8 ms before the same cell does as IF_curr_exp, on pyNN.nest or in Myelin.

What is right: pynn.md names the "three changes" that "differ from NEST", and this is none of them.

CONTROL=1 sets it after the period.
"""

import numpy as np
from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up


def spikes(sim, composed):
    set_up(sim)
    membrane = {"i_offset": 1.5, "tau_refrac": 10.0}
    if composed:
        kind = sim.PointNeuron(sim.LIF(**membrane), excitatory=sim.CurrExpPostSynapticResponse())
    else:
        kind = sim.IF_curr_exp(**membrane)
    cell = sim.Population(1, kind)
    cell.record("spikes")
    sim.run(26 if CONTROL else 16)
    cell.set(tau_refrac=1.0)
    sim.run_until(55)
    times = np.round(cell.get_data().segments[0].spiketrains[0].magnitude, 6).tolist()
    sim.end()
    return times


def check():
    nest, ours = backends()
    in_nest, built_in, composed = spikes(nest, False), spikes(ours, False), spikes(ours, True)
    return (
        composed != in_nest,
        f"PointNeuron fires at {composed}; IF_curr_exp at {built_in}, in NEST at {in_nest}",
    )


conclude(check)
