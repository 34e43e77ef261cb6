"""An ordinary PyNN script with synapses that change: `python pynn_plastic_script.py BACKEND OUT.npz STEP`."""

import importlib
import sys

import numpy as np

sim = importlib.import_module(sys.argv[1])
sim.setup(timestep=float(sys.argv[3]), min_delay=1.0, spike_precision="on_grid")

# NEST settles a weight only when a spike passes, so all sources fire once more before each reading.
random = np.random.default_rng(1)
times = [
    np.unique([*random.integers(2, 380, 15), 490, *random.integers(510, 880, 15), 990]) for _ in range(6)
]
source = sim.Population(6, sim.SpikeSourceArray(spike_times=[each.astype(float) for each in times]))
driver = sim.Population(
    3, sim.SpikeSourceArray(spike_times=[np.arange(20.0 + 7 * i, 900, 53) for i in range(3)])
)

DEPENDENCES = [
    "AdditiveWeightDependence",
    "MultiplicativeWeightDependence",
    "AdditivePotentiationMultiplicativeDepression",
    "GutigWeightDependence",
]
learning = {}
for name in DEPENDENCES:
    for receptor in ("excitatory", "inhibitory"):
        cells = sim.Population(3, sim.IF_cond_exp(tau_refrac=15, tau_syn_E=1))
        sim.Projection(driver, cells, sim.OneToOneConnector(), sim.StaticSynapse(weight=2))
        mechanism = sim.STDPMechanism(
            timing_dependence=sim.SpikePairRule(tau_plus=15, tau_minus=25, A_plus=0.05, A_minus=0.04),
            weight_dependence=getattr(sim, name)(w_max=0.001),
            weight=0.0004,
            delay=3,
        )
        learning[f"{name} {receptor}"] = sim.Projection(
            source, cells, sim.AllToAllConnector(), mechanism, receptor_type=receptor
        )

recorded = {}
for name, keys in {"depressing": {"tau_rec": 800}, "facilitating": {"U": 0.04, "tau_facil": 1000}}.items():
    recorded[name] = sim.Population(3, sim.IF_curr_exp(tau_syn_E=[2, 6, 2], v_thresh=0))
    recorded[name].record("v")
    synapse = sim.TsodyksMarkramSynapse(weight=1.0, delay=2, **keys)
    sim.Projection(source[:2], recorded[name], sim.AllToAllConnector(), synapse)

results = {}
for stop in (500, 1000):
    sim.run_until(stop)
    results |= {f"{name} {stop}": each.get("weight", "array") for name, each in learning.items()}
for name, cells in recorded.items():
    results[name] = cells.get_data().segments[0].analogsignals[0].magnitude
np.savez(sys.argv[2], **results)
sim.end()
