"""`myelin import` shifts the columns of a file of types that pandas saved with its index and an empty column.

What happens: to_csv(file, sep=" ") writes an index without a name. The import drops the header's empty first
name, and each row's empty cell, after which the counts agree and every value is one column off. The type's id
becomes the weight, and the weight the delay. The command exits with 0 and reports no difference.

What is right: the weights and delays in the file, or a refusal, as the same file gets without the empty
column, and as a synapse file gets for just this (model.md, "Synapse files").

CONTROL=1 saves it with index=False.
"""

import csv

import pandas as pd
from rigs.case import CONTROL, conclude
from rigs.sonata_files import Circuit


def check():
    circuit = Circuit("net")
    nodes = "node_type_id model_type model_template\n1 point_neuron nest:iaf_psc_alpha\n"
    circuit.population("node", "v1", nodes, [1, 1])
    table = pd.DataFrame(
        {"edge_type_id": [0, 1], "syn_weight": [50.0, 20.0], "delay": [1.5, 2.0], "comment": None}
    )
    ends = {"source_node_id": ("v1", [0, 1]), "target_node_id": ("v1", [1, 0])}
    circuit.population("edge", "v1_v1", table.to_csv(sep=" ", index=not CONTROL), [0, 1], **ends)
    status, said = circuit.imported("circuit.json")
    if status == 2:
        return CONTROL, f"refused: {said!r}"
    assert status == 0, said
    with open("net/model/v1.v1.csv") as file:
        got = [(round(float(row["weight"]) * 1000, 3), float(row["delay"])) for row in csv.DictReader(file)]
    wanted = list(zip(table.syn_weight, table.delay))
    return got != wanted, f"(pA, ms) of {wanted} came in as {got}; the import said {said!r}"


conclude(check)
