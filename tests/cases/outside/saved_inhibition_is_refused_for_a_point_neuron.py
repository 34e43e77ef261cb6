"""A file that myelin.pynn saved for a PointNeuron's GABA conductance is refused for that very receptor.

The message says "name a receptor that is a conductance", which is what the script has done. 0.3.0 loaded its
own file with the right sign. New in 0f925eb8. It is a refusal, and no wrong number.

Right: "With `# inhibitory`, the weights get the sign that inhibits the target; a cell of equations then needs
a `receptor` that is a conductance" (model.md).
"""

from tempfile import TemporaryDirectory

import myelin
import myelin.pynn as sim
from rigs.case import CONTROL, conclude

RECEPTOR = "inhibitory" if CONTROL else "GABA"


def cells():
    sim.setup(timestep=0.1)
    response = sim.CondExpPostSynapticResponse
    kind = (
        sim.HH_cond_exp()
        if CONTROL
        else sim.PointNeuron(sim.LIF(), AMPA=response(e_syn=0), GABA=response(e_syn=-80))
    )
    return sim.Population(1, sim.SpikeSourceArray(spike_times=[5.0])), sim.Population(1, kind)


def check():
    with TemporaryDirectory() as folder:
        synapse = sim.StaticSynapse(weight=0.01, delay=1)
        sim.Projection(*cells(), sim.AllToAllConnector(), synapse, receptor_type=RECEPTOR).save(
            "all", f"{folder}/w.txt"
        )
        source, target = cells()
        model = sim.to_model()
        model.project(source.group, target.group, myelin.from_file(f"{folder}/w.txt"), receptor=RECEPTOR)
        try:
            weight = float(model.synapses(0).weight[0])
        except myelin.InputError as error:
            return True, str(error).splitlines()[0][-190:]
    return weight < 0, f"the weight is {weight:.3f}"


conclude(check)
