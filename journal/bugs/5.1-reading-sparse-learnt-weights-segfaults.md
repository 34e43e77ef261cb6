# Reading sparse learnt weights crashes the reader

- **Found by** a model, as tester `pynn`.
- **How it showed.** `export synapses` and PyNN's `get()` died of SIGSEGV for a sparse plastic projection onto 200,000 cells.
- **Cause.** A source with no synapse in a strip asked `fill_random` for no words, into a vector that had no memory yet. The generator always stores one vector.
- **Fix.** `fill_random` writes nothing for a count of 0. The generator's other callers write into fixed batches that have room.
- **Test.** `test_learning.py::test_sparse_weights_onto_a_wide_population_can_be_read`. Two of its six seeds crashed before.
