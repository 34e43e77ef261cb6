"""Inhibitory synapses onto HH_cond_exp, saved by myelin.pynn, load as negative conductances.

What happens: projection.save("all", file) ends the header in "# inhibitory". A model that reads the file onto
the same cell, with receptor = "inhibitory", negates the weights. But this cell takes positive ones, so
gsyn_inh goes below 0, and the inhibition that silenced the cell now drives it. Nothing is said. model.md
tells users to add the same remark to files of other backends.

What is right: the file gives the synapses that were saved, as it does for IF_cond_exp, or it is refused.

CONTROL=1 does the same with IF_cond_exp.
"""

import warnings

import numpy as np
from rigs.case import CONTROL, conclude
from rigs.pynn import signal

CELL, CURRENT = ("IF_cond_exp", 1.5) if CONTROL else ("HH_cond_exp", 0.3)
TIMES = [1.0 + 2 * k for k in range(150)]


def check():
    warnings.simplefilter("ignore")
    import myelin
    import myelin.pynn as sim

    sim.setup(timestep=0.1)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=TIMES))
    cells = sim.Population(2, getattr(sim, CELL)(i_offset=CURRENT))
    synapse = sim.StaticSynapse(weight=0.02, delay=1.0)
    projection = sim.Projection(source, cells, sim.AllToAllConnector(), synapse, receptor_type="inhibitory")
    projection.save("all", "inhibition.txt")
    cells.record(["spikes", "gsyn_inh"])
    sim.run(300)
    wanted = sum(cells.get_spike_counts().values()), signal(cells, "gsyn_inh").mean()
    sim.end()

    model = myelin.Model(step=0.1)
    module = model.module("main")
    ticks = [[time - 0.1 for time in TIMES]]
    source = module.population("source", 1, "SpikeSourceArray", params={"spike_ticks": ticks})
    cells = module.population("cells", 2, CELL, params={"i_offset": CURRENT})
    model.project(
        source, cells, myelin.from_file("inhibition.txt"), receptor=None if CONTROL else "inhibitory"
    )
    model.probe(cells, "gsyn_inh", every=0.1)
    try:
        folder = myelin.run(model, "run", ticks=300, pace=False)
    except myelin.InputError as error:
        return CONTROL, f"refused: {error}".replace("\n", " ")
    with myelin.connect(folder) as run:
        spikes = sum(int((batch.neuron > 0).sum()) for batch in run.spikes())
        got = spikes, np.concatenate([batch.values[0] for batch in run.probes()]).mean()
    text = "{} spikes and a mean gsyn_inh of {:.4f} uS".format
    return got[0] != wanted[0] or got[1] < 0, f"{CELL} in PyNN: {text(*wanted)}; from its file: {text(*got)}"


conclude(check)
