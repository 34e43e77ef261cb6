"""`myelin import` ignores what the circuit says about one population, and reads another folder's parameters.

Under `populations`, a circuit may give a population its own `point_neuron_models_dir`, which takes the place
of the one in `components`. libsonata, which this script asks, resolves it so. Myelin reads the file of the
same name from the common folder, exits 0 and says nothing. Cells that should fire stay silent.

Right: use that folder, or name the key and exit 2 (import.md: "If the network has anything that this page
does not list and that would change its spikes, the command names all of it").
"""

import json
from pathlib import Path

from rigs.case import CONTROL, conclude


def check():
    import libsonata
    from rigs.sonata_circuits import Circuit

    circuit = Circuit("network")
    for folder, current in (("cortex_models", 0.0), ("thalamus_models", 500.0)):
        (circuit.folder / folder).mkdir()
        circuit.json(f"{folder}/exc.json", {"I_e": current})
    types = (
        "node_type_id model_type model_template dynamics_params\n1 point_neuron nest:iaf_psc_alpha exc.json\n"
    )
    circuit.population("node", "thalamus", types, [1, 1])
    own = {"point_neuron_models_dir": "thalamus_models"}
    circuit.circuit["components"] = own if CONTROL else {"point_neuron_models_dir": "cortex_models"}
    settings = {"type": "point_neuron", **({} if CONTROL else own)}
    circuit.circuit["networks"]["nodes"][0]["populations"] = {"thalamus": settings}
    circuit.json("circuit.json", circuit.circuit)

    config = libsonata.CircuitConfig.from_file(circuit.folder.absolute() / "circuit.json")
    folder = Path(config.node_population_properties("thalamus").point_neuron_models_dir)
    assert json.loads((folder / "exc.json").read_text()) == {"I_e": 500}
    status, said = circuit.imported("circuit.json")
    if status == 2 and not CONTROL:
        return False, f"refused: {said!r}"
    assert status == 0, said
    spikes = len(circuit.spikes(200))
    return spikes == 0 and "models_dir" not in said, (
        f"libsonata takes {folder.name}/exc.json, with 500 pA; the model has {spikes} spikes; the "
        f"import said {said!r}"
    )


conclude(check)
