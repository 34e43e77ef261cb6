# `myelin import` misread networks that other programs saved

All were found by a model, as a tester. The importer's own tests had written every file themselves.

| Input | What happened | Now |
|---|---|---|
| PyNN's `export_to_sonata` puts shared parameters in the types' columns | they passed for labels, and every one became its default | they are read |
| it counts a group's rows in 16 bits | all synapses from the 32,768th on had one weight and delay | those rows are taken in order |
| a node set with the layers `"2/3"` and `"4"` | the CSV file's 4 was a number, so that layer got no input | such text also matches the number |
| a spike file with the populations `1` and `2` | one got the spikes of both | a population's name is always text |
| a column `Delay`, a column twice, an edge file twice | the default, the last column, doubled synapses | refused |
| a spike file that is empty, or whose lines end in a carriage return | no spikes | refused |
| a damaged heap of texts | HDF5 crashed, in 2 of 750 damaged files | the crash becomes a refusal |
| no types file, with type ids of −1 | refused | read |
| a name with a leading `-`, or with control characters | a formula in `nodes.csv`, or raw bytes in a refusal | `_`, or escaped |

The tests are in `tests/system/test_import.py`.
