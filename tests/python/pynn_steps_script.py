"""A PyNN script at 0.1 ms, for any backend: `python pynn_steps_script.py BACKEND OUT.npz`."""

import importlib
import sys

import numpy as np

sim = importlib.import_module(sys.argv[1])
sim.setup(timestep=0.1, min_delay=0.1, max_delay=40, spike_precision="on_grid")

source = sim.Population(3, sim.SpikeSourceArray(spike_times=[[5.1, 5.4, 90], [7.25, 8, 9.9], [60.3]]))
exp = sim.Population(20, sim.IF_curr_exp(i_offset=np.linspace(0.5, 1.2, 20), tau_refrac=2.3), label="exp")
exp.initialize(v=np.linspace(-65, -52, 20))
cond = sim.Population(4, sim.IF_cond_exp(), label="cond")
driven = sim.Population(3, sim.IF_curr_alpha(), label="driven")

rows = [(i, j, 0.1 + 0.05 * j, 0.15 + 3.33 * (i + j)) for i in range(3) for j in range(0, 10, 3)]
projections = [
    sim.Projection(source, exp[5:15], sim.FromListConnector(rows)),
    sim.Projection(exp, cond, sim.AllToAllConnector(), sim.StaticSynapse(weight=0.012, delay="0.2 + d / 7")),
    sim.Projection(source, driven, sim.OneToOneConnector(), sim.StaticSynapse(weight=20)),
    sim.Projection(source, cond, sim.AllToAllConnector(), sim.StaticSynapse(weight=0.01, delay=0.7)),
]
sim.DCSource(amplitude=2, start=30.3, stop=30.7).inject_into(driven[0:1])
sim.StepCurrentSource(times=[10.1, 10.5, 70.9], amplitudes=[2, -0.3, 1.5]).inject_into(driven[1:2])
sim.ACSource(start=20.2, stop=40.6, amplitude=3, frequency=700, phase=30).inject_into(driven[2:3])

for population in (exp, cond, driven):
    population.record(["spikes", "v"], sampling_interval=0.5 if population is exp else 0.1)
for ms in (30.5, 0.2, 0.1, 89.2):
    sim.run(ms)

results = {"times": [sim.get_current_time(), sim.get_time_step(), sim.get_min_delay()]}
for index, projection in enumerate(projections):
    results[f"delays {index}"] = projection.get("delay", "array")
for population in (exp, cond, driven):
    (segment,) = population.get_data().segments
    results[f"{population.label} v"] = segment.analogsignals[0].magnitude
    results[f"{population.label} times"] = segment.analogsignals[0].times.magnitude
    results[f"{population.label} spikes"] = [
        (index, time) for index, train in enumerate(segment.spiketrains) for time in train.magnitude
    ]
np.savez(sys.argv[2], **results)
sim.end()
