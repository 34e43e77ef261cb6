"""A StepCurrentSource's pulse that ends just where run() ends flows on, once the source gets its next times.

A loop gives each trial of 50 ms a pulse in its last 10 ms: times=[t + 40, t + 50], amplitudes=[1, 0], then
run(50). From the second trial on the current flows all the time, so a cell that should be silent fires. The
mirror case is wrong too: a current that is to begin at the end of run() is lost. 0.3.0 and pyNN.nest end the
pulse (new in 8a46b114).

Right: the same spikes and voltages as pyNN.nest (N8). The source "keeps its current", which at that time is
0.
"""

from rigs.case import CONTROL, conclude
from rigs.pynn import backends, set_up


def trials(sim):
    set_up(sim)
    cell = sim.Population(1, sim.IF_curr_exp())
    cell.record(["spikes", "v"])
    source = sim.StepCurrentSource(times=[40, 49 if CONTROL else 50], amplitudes=[1, 0])
    source.inject_into(cell)
    sim.run(50)
    for start in range(50, 300, 50):
        source.set_parameters(times=[start + 40, start + (49 if CONTROL else 50)], amplitudes=[1, 0])
        sim.run(50)
    segment = cell.get_data().segments[0]
    sim.end()
    return len(segment.spiketrains[0]), float(segment.analogsignals[0].magnitude[700, 0])


def check():
    (nests, nests_v), (ours, our_v) = map(trials, backends())
    evidence = f"{ours} spikes and {our_v:.2f} mV at 70 ms; NEST has {nests} and {nests_v:.2f}"
    return ours != nests or abs(our_v - nests_v) > 0.05, evidence


conclude(check)
