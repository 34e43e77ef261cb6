"""`myelin import` turns gap junctions into delayed, one-way chemical synapses, with status 0 and no word.

The circuit marks the edges with `"type": "electrical"` under `populations`, which this script has libsonata
confirm.

Right: name them and exit 2 (import.md: "If the network has anything that this page does not list and that
would change its spikes, the command names all of it").
"""

from rigs.case import CONTROL, conclude


def check():
    import libsonata
    from rigs.sonata_circuits import Circuit

    circuit = Circuit("network")
    circuit.json("driven.json", {"I_e": 500.0})
    circuit.json("quiet.json", {})
    rows = "1 point_neuron nest:iaf_cond_alpha driven.json\n2 point_neuron nest:iaf_cond_alpha quiet.json\n"
    circuit.population(
        "node", "cells", "node_type_id model_type model_template dynamics_params\n" + rows, [1, 2]
    )
    ends = {"source_node_id": ("cells", [0]), "target_node_id": ("cells", [1])}
    circuit.population("edge", "links", "edge_type_id syn_weight\n1 200.0\n", [1], **ends)
    kind = "chemical" if CONTROL else "electrical"
    circuit.circuit["networks"]["nodes"][0]["populations"] = {"cells": {"type": "point_neuron"}}
    circuit.circuit["networks"]["edges"][0]["populations"] = {"links": {"type": kind}}
    circuit.json("circuit.json", circuit.circuit)
    config = libsonata.CircuitConfig.from_file(circuit.folder.absolute() / "circuit.json")
    assert config.edge_population_properties("links").type == kind

    status, said = circuit.imported("circuit.json")
    if status == 2 and not CONTROL:
        return False, f"refused: {said!r}"
    assert status == 0, said
    synapses = [
        row for file in (circuit.folder / "model").glob("cells.*.csv") for row in file.read_text().split()[1:]
    ]
    told = "gap" in said or "electrical" in said
    return not (CONTROL or told), f"{kind} edges became the synapses {synapses}; the import said {said!r}"


conclude(check)
