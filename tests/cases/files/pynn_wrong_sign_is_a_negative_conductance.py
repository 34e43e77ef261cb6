"""With safe=False, a negative weight onto HH_cond_exp becomes a negative excitatory conductance.

What happens: gsyn_exc goes below 0 and gsyn_inh stays 0, so the cell is hardly inhibited. Nothing is said.

What is right: pynn.md: "safe=False: weights may have either sign, and a wrong sign acts on the other
receptor, as in NEST". That is what pyNN.nest does for this cell, and Myelin for IF_cond_exp. A refusal that
names the cause is right too.

CONTROL=1 gives the same inhibition as a positive weight onto "inhibitory".
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up, signal


def simulate(sim):
    set_up(sim, 0.01)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[1.0 + 2 * k for k in range(150)]))
    cell = sim.Population(1, sim.HH_cond_exp(i_offset=0.6))
    weight, receptor = (0.05, "inhibitory") if CONTROL else (-0.05, "excitatory")
    connector = sim.FromListConnector([(0, 0, weight, 1.0)], safe=False)
    sim.Projection(source, cell, connector, receptor_type=receptor)
    cell.record(["spikes", "gsyn_exc", "gsyn_inh"])
    sim.run(300)
    result = int(cell.mean_spike_count()), signal(cell, "gsyn_exc").min(), signal(cell, "gsyn_inh").max()
    sim.end()
    return result


def check():
    nest, ours = backends()
    from pyNN import errors

    wanted = simulate(nest)
    try:
        got = simulate(ours)
    except (errors.ConnectionError, NotImplementedError) as error:
        return CONTROL, f"refused: {error}"
    text = "{} spikes, least gsyn_exc {:.4f}, most gsyn_inh {:.4f}".format
    return got[1] < -1e-6 or abs(got[2] - wanted[2]) > 1e-3, f"NEST: {text(*wanted)}; Myelin: {text(*got)}"


conclude(check)
