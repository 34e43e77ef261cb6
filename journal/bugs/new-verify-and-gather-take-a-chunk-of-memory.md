# `verify` and `gather` get both holders killed for memory

- **Found by** a model, as tester `operator5`.
- **How it showed.** On nodes of 340 MiB, with a model that `check` gave 268 MB, either command killed both holders. `verify` then said that no good copy was left.
- **Cause.** For `verify` a node read each chunk whole. For `gather`, `fork` and `export synapses` it loaded the module's whole log, to answer with one checkpoint and the blocks after it.
- **Fix.** Chunks are read in pieces. A log of over 32 MiB is first read in outline, and then only what is in the answer is loaded.
- **Test.** `test_a_stored_run_is_verified_and_gathered_in_less_memory_than_a_chunk`, and `LeanRecovery.ALargeLogGivesTheSameSnapshotAsASmallOne`.
- **Cost.** A large log is read twice.
- **Left.** The answer has every block from its checkpoint to the log's end, so a fork from early in the log still loads nearly all of it.
