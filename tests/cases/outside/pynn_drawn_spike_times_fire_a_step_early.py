"""One in 200 drawn `spike_times` fires a step sooner than on pyNN.nest, and before its own time. 0.3.0
matched them all.

Of 2,000 times in double precision, as from a Poisson process or a data set, those up to half a microsecond
after a step now go back to it: 419.50036 fires at 419.5, and in NEST at 419.6. New in 8a46b114.

Right: the same spikes as pyNN.nest (N8). pynn.md's "to the nearest microsecond ..., as in NEST" is untrue:
NEST fires 10.00001 at 10.1.
"""

import numpy as np
from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up

TIMES = 2 + 3 * np.arange(2000) + np.random.default_rng(1).uniform(0, 1, 2000)
if CONTROL:
    TIMES = TIMES[TIMES % 0.1 > 0.001]


def spikes(sim):
    set_up(sim)
    source = sim.Population(1, sim.SpikeSourceArray(spike_times=TIMES))
    source.record("spikes")
    sim.run(6010)
    fired = source.get_data().segments[0].spiketrains[0].magnitude.round(3)
    sim.end()
    return fired


def check():
    nests, ours = map(spikes, backends())
    other = np.flatnonzero(nests != ours)
    first = [f"{TIMES[at]:.5f} fires at {ours[at]}, and in NEST at {nests[at]}" for at in other[:1]]
    return len(other) > 0, f"{len(other)} of {len(TIMES)} spikes differ {first}"


conclude(check)
