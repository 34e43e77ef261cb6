"""Negative weights onto PointNeuron(LIF, AMPA=..., GABA=...) with currents act on AMPA.

What happens: with no receptor_type, a projection of negative weights is put on AMPA and decays with AMPA's
time constant, without a word. With receptor_type="GABA" the same weights are refused ("Weights must be
positive"), and positive ones, which PyNN refuses, are taken and excite.

What is right: PyNN gives negative weights to the cell's second receptor, and counts GABA, GABAA and GABAB as
inhibitory (pyNN/standardmodels/base.py). pynn.md: "Onto current-based cells with no receptor_type, negative
weights are inhibitory". Voltages must be within 0.05 mV of pyNN.nest's. Refusing to guess is right too, as
long as naming the receptor works.

CONTROL=1 calls the two receptors "excitatory" and "inhibitory".
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up, signal

FAST, SLOW = ("excitatory", "inhibitory") if CONTROL else ("AMPA", "GABA")


def simulate(sim, receptor):
    set_up(sim)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[5.0 + 10 * k for k in range(50)]))
    responses = {
        name: sim.CurrExpPostSynapticResponse(tau_syn=tau) for name, tau in ((FAST, 2.0), (SLOW, 10.0))
    }
    cell = sim.Population(1, sim.PointNeuron(sim.LIF(i_offset=1.5), **responses))
    synapse = sim.StaticSynapse(weight=-1.0, delay=1.0)
    projection = sim.Projection(source, cell, sim.AllToAllConnector(), synapse, receptor_type=receptor)
    cell.record(["v", "spikes"])
    sim.run(500)
    result = projection.receptor_type, int(cell.mean_spike_count()), signal(cell, "v")
    sim.end()
    return result


def check():
    nest, ours = backends()
    from pyNN import errors

    broken, lines = False, []
    for receptor in (None, SLOW):
        their_receptor, their_spikes, their_v = simulate(nest, receptor)
        line = f"receptor_type={receptor}: NEST uses {their_receptor} and fires {their_spikes} times; Myelin "
        try:
            our_receptor, our_spikes, our_v = simulate(ours, receptor)
        except (errors.ConnectionError, NotImplementedError) as error:
            broken |= receptor is not None
            lines.append(f"{line}refuses: {error}")
            continue
        apart = abs(our_v - their_v).max()
        broken |= bool(apart > 0.05)
        lines.append(f"{line}uses {our_receptor} and fires {our_spikes} times, up to {apart:.3f} mV apart")
    return broken, " | ".join(lines)


conclude(check)
