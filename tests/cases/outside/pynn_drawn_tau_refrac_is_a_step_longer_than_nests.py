"""With a drawn `tau_refrac`, about one cell in 200 is refractory for one step of 0.1 ms more than in NEST.

NEST first takes a time to its nearest microsecond, so 2.0004 ms is 20 steps. Myelin makes it 21. Such a cell
falls one more step behind with each spike.

Right: the built-in cells follow their NEST models (H9), and give the same spikes as `pyNN.nest` (N8).
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up


def check():
    import numpy as np

    periods = np.random.default_rng(1).uniform(2, 4, 1000)
    results = []
    for sim in backends():
        set_up(sim)
        cells = sim.Population(
            1000, sim.IF_curr_exp(i_offset=2, tau_refrac=periods.round(3) if CONTROL else periods)
        )
        cells.record("spikes")
        sim.run(500)
        results.append([float(train[30]) for train in cells.get_data().segments[0].spiketrains])
        sim.end()
    late = np.subtract(results[1], results[0])
    differ = np.abs(late) > 1e-6
    return bool(differ.any()), (
        f"the 31st spike of {differ.sum()} of 1,000 cells is up to {late.max():.1f} ms after NEST's; "
        f"their tau_refrac: {periods[differ].round(5).tolist()}"
    )


conclude(check)
