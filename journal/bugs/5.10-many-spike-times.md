# Many `spike_times` cannot be set, and a long training cannot be repeated

- **Found by** a model, as tester `pynn`.
- **How it showed.** 2 million spikes between runs, or 5 million before the first, were refused. After a long training and `end()`, the learnt weights could not be read.
- **Cause.** A cell's whole list counted as one value, in dividing interventions and in limiting those that wait. The model file held every spike.
- **Fix.** Spikes are counted. The engine gets about 2¹⁹ at a time, in the model and in interventions alike, and the next portion in the tick in which it is due. So neither a population nor one cell has a limit.
- **Tests.** `tests/regressions/test_pynn_scripts.py` and `test_pynn_networks.py`.
- **Cost.** The `model.toml` of a run with more spikes has only the first portion, and its input log the rest.
