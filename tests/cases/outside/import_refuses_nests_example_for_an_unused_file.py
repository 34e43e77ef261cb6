"""`myelin import` refuses a network because a `node_sets_file` that it has no use for is missing.

NEST's own SONATA example is like this one: its simulation names a node_sets.json that it does not ship, and
its only input names a population. NEST never opens the file. Without any input Myelin does not open it
either.

Right: import it, perhaps with a remark (O1). The refusal does name the file, so this is small.
"""

from rigs.case import CONTROL, conclude


def check():
    from rigs.sonata_circuits import Circuit

    circuit = Circuit("network")
    circuit.population("node", "eye", "node_type_id model_type\n1 virtual\n", [1])
    (circuit.folder / "spikes.csv").write_text("timestamps node_ids\n5.0 0\n")
    spikes = {"input_type": "spikes", "module": "csv", "input_file": "spikes.csv", "node_set": "eye"}
    sets = {} if CONTROL else {"node_sets_file": "node_sets.json"}
    status, said = circuit.imported(
        circuit.json("run.json", {"network": "circuit.json", "inputs": {"in": spikes}, **sets})
    )
    assert status == 0 or "node_sets.json" in said, said
    return status != 0, f"status {status}: {said!r}"


conclude(check)
