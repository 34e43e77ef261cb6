# A model that learns is accepted, and its nodes are killed while they build it

- **Found by** a model, as tester `operator5`.
- **How it showed.** `check` gave 346 MB for 56 million `stdp` synapses, `all_to_all`. Nodes of 410 MiB were killed in the build, whose peak is 450 MiB.
- **Cause.** Plastic synapses are filled from a static table, which is freed before the trial measures memory.
- **Fix.** The trial adds that table: 2 bytes for each stored plastic synapse, or 6 for a listed one. `check` now gives 458 MB, and `run` refuses the model on those nodes.
- **Test.** `test_check_counts_what_a_module_that_learns_takes_while_it_is_built`.
- **Cost.** The tables of all of a node's modules are counted, as if they were built at once. So a model that just fitted may be refused.
