"""`myelin import` drops the `inputs` of a config.json that also names a "simulation" file, without a word.

What happens: config.json names the circuit and the shared simulation settings, and has this experiment's
current clamp itself. The import exits with 0, reports no difference, and writes a model without the current.
A "run" or "conditions" section there is dropped likewise, so even a tstart of 500 is not refused.

What is right: BMTK merges the named files into the outer one (bmtk/utils/sonata/config/sonata_config.py), so
the clamp acts. import.md: anything unlisted "that would change its spikes" is named, with status 2, and
"otherwise it says where the model differs". So: take the clamp, or name it.

CONTROL=1 has the same inputs in the simulation's file.
"""

from rigs.case import CONTROL, conclude
from rigs.sonata_files import Circuit


def check():
    circuit = Circuit("net")
    types = "node_type_id model_type model_template\n1 point_neuron nest:iaf_psc_alpha\n"
    circuit.population("node", "v1", types, [1, 1, 1])
    clamp = {"input_type": "current_clamp", "module": "IClamp", "node_set": "v1"}
    simulation = {"run": {"dt": 0.1, "tstop": 200.0}}
    config = {"network": "circuit.json", "simulation": "simulation.json"}
    (simulation if CONTROL else config)["inputs"] = {
        "drive": {**clamp, "amp": 500, "delay": 10, "duration": 150}
    }
    circuit.json("simulation.json", simulation)
    status, said = circuit.imported(circuit.json("config.json", config))
    if "input" in said or "drive" in said:
        return False, f"status {status}: {said!r}"
    assert status == 0, said
    spikes = circuit.spikes(200)
    return (
        not spikes,
        f"three cells under 500 pA for 150 ms fire {len(spikes)} times; the import said {said!r}",
    )


conclude(check)
