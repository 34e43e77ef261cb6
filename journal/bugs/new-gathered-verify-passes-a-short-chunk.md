# `verify` passes a gathered run with a chunk that ends too soon

- **Found by** a model, as tester `tools`.
- **How it showed.** A backup that was updated file by file kept one chunk of an earlier gathering. `verify` passed, and `digest` failed.
- **Cause.** Any chunk with good checksums counted, also one filled up with empty items before the saved mark.
- **Fix.** The item that holds its last position must be there. Two gatherings that end within the same block of 32 ticks are not told apart.
- **Test.** `test_faulty_files.py::test_verify_fails_a_gathered_run_with_a_chunk_of_an_earlier_gathering`.
- **Cost.** None.
