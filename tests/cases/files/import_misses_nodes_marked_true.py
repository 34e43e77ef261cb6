"""A node set's rule `true` or `false` matches no node whose type has True or False, as BMTK writes them.

What happens: such a set is empty. Alone it is refused as "selects no node". In a list beside another set, the
import exits with 0 and reports no difference, and those nodes get no current.

What is right: BMTK selects them with that rule. SONATA allows booleans in rules. import.md: a node_set is "a
set of rules, ... or a list of those", and the command refuses or "says where the model differs".

CONTROL=1 has 1 and 0 in the file of types.
"""

from rigs.case import CONTROL, conclude
from rigs.sonata_files import Circuit


def check():
    yes, no = (1, 0) if CONTROL else (True, False)
    circuit = Circuit("net")
    types = (
        "node_type_id model_type model_template layer opsin\n"
        f"1 point_neuron nest:iaf_psc_alpha L4 {no}\n2 point_neuron nest:iaf_psc_alpha L5 {yes}\n"
    )
    circuit.population("node", "v1", types, [1, 1, 2, 2])
    sets = {"granular": {"layer": "L4"}, "lit": {"opsin": True}, "driven": ["granular", "lit"]}
    clamp = {"input_type": "current_clamp", "module": "IClamp", "amp": 500, "delay": 10, "duration": 50}
    config = {"network": "circuit.json", "node_sets_file": circuit.json("sets.json", sets)}
    config["inputs"] = {"drive": {**clamp, "node_set": "driven"}}
    status, said = circuit.imported(circuit.json("config.json", config))
    if '"lit"' in said or "opsin" in said:
        return False, f"status {status}: {said!r}"
    assert status == 0, said
    fired = sorted({neuron for _, neuron, _ in circuit.spikes(100)})
    return fired != [0, 1, 2, 3], f"of the set's nodes 0 to 3, {fired} fire; the import said {said!r}"


conclude(check)
