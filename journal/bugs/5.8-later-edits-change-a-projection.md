# Changing an assembly or a mechanism changes an earlier projection

- **Found by** a model, as tester `pynn`.
- **How it showed.** After `assembly += other`, cells without input fired, through synapses that `get()` did not list. A new `weight_dependence` for a second projection changed the first one's rule.
- **Cause.** A projection kept the script's objects, and read them at `run()`.
- **Fix.** It copies its synapse type, and remembers its assemblies' members. `pre` and `post` are the script's own objects until those change.
- **Tests.** `tests/regressions/test_pynn_scripts.py` and `test_pynn_networks.py`.
- **Cost.** `projection.synapse_type` is a copy.
