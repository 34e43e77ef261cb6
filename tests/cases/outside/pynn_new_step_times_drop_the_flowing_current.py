"""New `times` for a StepCurrentSource switch the current that is flowing off, where NEST keeps it until the
first.

A script gives a source its next piece between two run() calls: 1 nA from 10 ms, and at 100 ms "2 nA from 190
ms". Myelin injects nothing from 100 to 190 ms, without a word, so the cell loses its spikes there.

Right: the same spikes and voltages as on `pyNN.nest` (N8). pynn.md lists the "three changes" that differ, and
not this.
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up


def check():
    spikes = []
    for sim in backends():
        set_up(sim)
        cell = sim.Population(1, sim.IF_curr_exp())
        source = sim.StepCurrentSource(times=[10.0], amplitudes=[1.0])
        cell.inject(source)
        cell.record("spikes")
        sim.run(100)
        if CONTROL:
            source.set_parameters(times=[10.0, 190.0], amplitudes=[1.0, 2.0])
        else:
            source.set_parameters(times=[190.0], amplitudes=[2.0])
        sim.run(150)
        spikes.append(cell.get_data().segments[0].spiketrains[0].magnitude.round(3).tolist())
        sim.end()
    return spikes[0] != spikes[1], f"NEST fires at {spikes[0]}, and Myelin at {spikes[1]}"


conclude(check)
