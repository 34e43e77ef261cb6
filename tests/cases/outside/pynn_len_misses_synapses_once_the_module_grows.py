"""`len(projection)` is wrong for good if it was asked before its target's large module got another
population.

A script that prints `projection.size()` while it builds the network keeps that number, though the projection
is then drawn anew. `len()` differs from `get()`. By reading, a loop over the projection leaves synapses out
or raises IndexError, and `set(weight=<a list of len(projection)>)` fails.

Right: `len()`, iteration and `get()` give the synapses that are simulated (N12); a projection is fixed (N11).
"""

from rigs.case import CONTROL, conclude


def check():
    import myelin.pynn as sim

    seen = []
    for seed in range(3):
        sim.setup(timestep=1, rng_seed=seed)
        sources = sim.Population(50, sim.SpikeSourcePoisson(), module="eye")
        cells = sim.Population(20000, sim.IF_curr_exp())
        projection = sim.Projection(
            sources, cells, sim.FixedProbabilityConnector(0.1), sim.StaticSynapse(weight=0.1)
        )
        if not CONTROL:
            projection.size()
        sim.Population(30000, sim.IF_curr_exp())
        seen.append((len(projection), len(projection.get("weight", "list")), len(sim.to_model().synapses(0))))
    return any(len(set(each)) > 1 for each in seen), f"len(), get() and the model have {seen}"


conclude(check)
