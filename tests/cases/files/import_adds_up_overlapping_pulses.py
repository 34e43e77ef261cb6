"""`myelin import` adds up the pulses of one IClamp where they overlap. In BMTK the later replaces the
earlier.

What happens: amp [300, 350], delay [10, 50], duration [150, 110] becomes 650 pA from 50 ms on, and a cell
whose rheobase is 375 pA fires. The import exits with 0 and reports no difference.

What is right: lists of amp, delay and duration are BMTK's. It makes one step_current_generator of them
(bmtk/simulator/pointnet/modules/iclamp.py), so the current is 300 and then 350 pA, and the cell is silent.
import.md: the command refuses, or "says where the model differs from the network".

CONTROL=1 ends the first pulse where the second begins, which is the same current in BMTK.
"""

from rigs.case import CONTROL, conclude
from rigs.sonata_files import Circuit


def check():
    circuit = Circuit("net")
    types = "node_type_id model_type model_template\n1 point_neuron nest:iaf_psc_alpha\n"
    circuit.population("node", "v1", types, [1])
    clamp = {"input_type": "current_clamp", "module": "IClamp", "node_set": "v1"}
    clamp |= {"amp": [300.0, 350.0], "delay": [10.0, 50.0], "duration": [40.0 if CONTROL else 150.0, 110.0]}
    config = {"network": "circuit.json", "run": {"dt": 0.1, "tstop": 200.0}, "inputs": {"staircase": clamp}}
    status, said = circuit.imported(circuit.json("config.json", config))
    if "staircase" in said:
        return False, f"status {status}: {said!r}"
    assert status == 0, said
    spikes = circuit.spikes(200)
    return bool(spikes), f"the cell fires {len(spikes)} times, and in BMTK never; the import said {said!r}"


conclude(check)
