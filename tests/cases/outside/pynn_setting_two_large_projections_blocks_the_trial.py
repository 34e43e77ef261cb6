"""After `set(weight=)` on two projections of 6 million synapses into one module, every later run() fails.

Both calls are taken. Then run() raises "InputError: too many interventions wait for their ticks", each time,
and the trial cannot go on. By reading, several set() calls on one projection add up likewise.

Right: `projection.set(weight=...)` works "with up to 10 million synapses" (pynn.md, N15); or set() refuses,
and the trial goes on.
"""

from rigs.case import CONTROL, conclude


def check():
    import myelin
    import myelin.pynn as sim

    sim.setup(timestep=1, threads=1)
    first, second = (sim.Population(2450, sim.IF_curr_exp()) for _ in range(2))
    projections = [
        sim.Projection(*ends, sim.AllToAllConnector(), sim.StaticSynapse(weight=0.001))
        for ends in ((first, second), (second, first))
    ]
    sim.run(10)
    try:
        for projection in projections[: 1 if CONTROL else 2]:
            projection.set(weight=0.002)
    except NotImplementedError as error:
        print("set() refuses:", error)
    try:
        sim.run(10)
    except (myelin.InputError, myelin.RunError) as error:
        return True, f"run() raises {error!r}"
    finally:
        sim.end()
    return False, "the trial goes on"


conclude(check)
