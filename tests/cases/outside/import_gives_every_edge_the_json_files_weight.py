"""A `weight` and `delay` in an edge type's JSON file wipe out each edge's own `syn_weight` and `delay`.

Edges of 10, 20 and -30 pA with 2, 3 and 4 ms all come in as 1 pA and 1 ms, with status 0 and no word. BMTK's
PointNet and NEST's SonataNetwork both let the values of the HDF5 group win. import.md does say that "A
`weight` or `delay` among the `dynamics_params` comes first", but not that this differs from the simulators
whose files these are.

Right: each edge's own values, a refusal, or a remark (import.md: "it says where the model differs from the
network").
"""

import csv

from rigs.case import CONTROL, conclude


def check():
    from rigs.sonata_circuits import Circuit

    circuit = Circuit("network")
    circuit.json("cell.json", {})
    circuit.json("synapse.json", {} if CONTROL else {"weight": 1.0, "delay": 1.0})
    types = (
        "node_type_id model_type model_template dynamics_params\n"
        "1 point_neuron nest:iaf_psc_alpha cell.json\n"
    )
    circuit.population("node", "cells", types, [1] * 4)
    circuit.population(
        "edge",
        "links",
        "edge_type_id model_template dynamics_params\n1 static_synapse synapse.json\n",
        [1] * 3,
        {"syn_weight": [10.0, 20.0, -30.0], "delay": [2.0, 3.0, 4.0]},
        source_node_id=("cells", [0, 0, 0]),
        target_node_id=("cells", [1, 2, 3]),
    )
    status, said = circuit.imported("circuit.json")
    if status == 2 and not CONTROL:
        return False, f"refused: {said!r}"
    assert status == 0, said
    rows = csv.DictReader((circuit.folder / "model/cells.cells.csv").read_text().splitlines())
    got = [(round(1000 * float(row["weight"]), 3), float(row["delay"])) for row in rows]
    wanted = [(10, 2), (20, 3), (-30, 4)]
    return (
        got != wanted and "weight" not in said,
        f"pA and ms {wanted} came in as {got}; the import said {said!r}",
    )


conclude(check)
