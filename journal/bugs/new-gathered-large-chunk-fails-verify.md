# `verify` fails a gathered run that has a chunk of over 64 MiB

- **Found by** a model, as developer `transfers`.
- **How it showed.** With 5,000 probed cells in a module: "the only copy is of an earlier gathering, and ends too soon".
- **Cause.** The check read only as much of each chunk as fills one answer.
- **Fix.** It reads all of it.
- **Test.** `test_large_transfers.py::test_a_gathered_run_with_a_chunk_of_over_64_mib_verifies`.
- **Cost.** None.
