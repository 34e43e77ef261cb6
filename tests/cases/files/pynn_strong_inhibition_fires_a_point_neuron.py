"""A small PointNeuron that gets nothing but one strong inhibitory input fires.

What happens: a granule cell (2 pF, tau_m 2 ms) at -70 mV gets 80 nS towards -80 mV, at a step of 0.1 ms. Its
potential rises to the threshold of -40 mV, and it fires, without a word.

What is right: v stays between -80 and -70 mV, as it does for the same cell as IF_cond_exp. pynn.md supports
this cell "at up to 0.25 ms". An error would be right too.

CONTROL=1 has a weight of 30 nS.
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import signal

MEMBRANE = {
    "cm": 0.002,
    "tau_m": 2.0,
    "v_rest": -70.0,
    "v_reset": -70.0,
    "v_thresh": -40.0,
    "tau_refrac": 1.0,
}


def check():
    import myelin
    import myelin.pynn as sim

    sim.setup(timestep=0.1)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=[5.0]))
    kinds = (
        sim.PointNeuron(sim.LIF(**MEMBRANE), inhibitory=sim.ExpPSR(tau_syn=10.0, e_syn=-80.0)),
        sim.IF_cond_exp(tau_syn_I=10.0, e_rev_I=-80.0, **MEMBRANE),
    )
    cells = [sim.Population(1, kind, initial_values={"v": -70.0}) for kind in kinds]
    for cell in cells:
        synapse = sim.StaticSynapse(weight=0.03 if CONTROL else 0.08, delay=1.0)
        sim.Projection(source, cell, sim.AllToAllConnector(), synapse, receptor_type="inhibitory")
        cell.record(["v", "spikes"])
    try:
        sim.run(50)
    except (myelin.InputError, myelin.RunError) as error:
        if "step" not in str(error):
            raise
        return CONTROL, f"refused: {error}"
    composed, built_in = ((int(cell.mean_spike_count()), signal(cell, "v").max()) for cell in cells)
    sim.end()
    text = "{} spikes, v up to {:.1f} mV".format
    return composed[0] > 0 or composed[
        1
    ] > -69.9, f"PointNeuron: {text(*composed)}; IF_cond_exp: {text(*built_in)}"


conclude(check)
