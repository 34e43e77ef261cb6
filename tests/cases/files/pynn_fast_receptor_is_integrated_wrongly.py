"""A PointNeuron's receptor with a time constant of under half a step is integrated wrongly, without a word.

What happens: at the allowed step of 0.25 ms, a beta synapse with tau_rise 0.09 and tau_decay 1.5 ms (Dayan
and Abbott's AMPA) has a recorded conductance that is negative throughout, and v is off by far more than 0.05
mV. With tau_rise 0.1 the peak is half the weight. At 0.1 ms, tau_rise 0.04 gives a peak that is 29% low, and
0.03 or 0.01 fail the run with NaN or infinity. pyNN.nest computes all of them.

What is right: pynn.md supports "any of the four PostSynapticResponse classes, at up to 0.25 ms", and
"anything else raises an error that names it". So: NEST's values, or a refusal.

CONTROL=1 has a tau_rise of 0.5 ms.
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up, signal


def simulate(sim):
    set_up(sim, 0.25)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[5.0]))
    response = sim.BetaPSR(e_syn=0.0, tau_rise=0.5 if CONTROL else 0.09, tau_decay=1.5)
    cell = sim.Population(1, sim.PointNeuron(sim.AdExp(), AMPA=response))
    synapse = sim.StaticSynapse(weight=0.01, delay=1.0)
    sim.Projection(source, cell, sim.AllToAllConnector(), synapse, receptor_type="AMPA")
    cell.record(["v", "AMPA.gsyn"])
    sim.run(50)
    result = signal(cell, "v"), signal(cell, "AMPA.gsyn")
    sim.end()
    return result


def check():
    nest, ours = backends()
    their_v, their_g = simulate(nest)
    try:
        v, g = simulate(ours)
    except (NotImplementedError, ValueError) as error:
        return CONTROL, f"refused: {error}"
    apart = abs(v - their_v).max()
    return apart > 0.05 or abs(g - their_g).max() > 5e-4, (
        f"a weight of 0.01 uS gives gsyn from {g.min():.4f} to {g.max():.4f}, in NEST from "
        f"{their_g.min():.4f} "
        f"to {their_g.max():.4f}; v is up to {apart:.3f} mV apart, in an EPSP of "
        f"{their_v.max() + 70.6:.2f} mV"
    )


conclude(check)
