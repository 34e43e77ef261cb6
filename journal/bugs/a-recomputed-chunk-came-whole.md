# A node held a recomputed chunk whole, twice over

- **Found by** a model, as a tester. A node that took a chunk of 131 MB peaked at 288 MB, outside its budget.
- **Cause.** A fork's portions were appended under the chunk's own name, which will not do in a run that the node is serving. So a recomputed chunk went in one request.
- **Fix.** Portions go into a temporary file, which is checked and then renamed. Forks and recomputing both use them.
- **Test.** `test_a_node_takes_a_recomputed_module_in_less_memory_than_a_chunk`.
