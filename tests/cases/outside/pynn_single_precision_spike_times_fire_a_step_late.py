"""`spike_times` in single precision, as data sets have them, fire a step late at 0.1 ms: 10.1 at 10.2.

Right: `pyNN.nest` fires them at 10.1 and 30.1 ms (N8, N9), and model.md's "Rounding" allows for "the error of
single precision, up to 1e-4 ms" at finer steps (H7).
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up


def check():
    import numpy as np

    spikes = []
    for sim in backends():
        set_up(sim)
        times = np.array([10.1, 30.1], np.float64 if CONTROL else np.float32)
        source = sim.Population(1, sim.SpikeSourceArray(spike_times=times))
        source.record("spikes")
        sim.run(50)
        spikes.append(source.get_data().segments[0].spiketrains[0].magnitude.round(3).tolist())
        sim.end()
    return spikes[0] != spikes[1], f"NEST fires at {spikes[0]}, and Myelin at {spikes[1]}"


conclude(check)
