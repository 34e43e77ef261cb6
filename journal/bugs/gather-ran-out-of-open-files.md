# `gather` ran out of open files

**Seen.** With a hard limit of 128 open files, `gather` of twelve modules failed with "Too many open files". Release 0.2.0 managed with 64. Nothing was lost.

**Cause.** Eight batches were written while eight were synced, and each kept its 16 files open. Each had its own `Files`, so no budget covered them all.

**Fix.** The number of batches follows the process's limit. From 512 files on it is eight, as before.

**Test.** `test_many_chunks_are_gathered_with_few_open_files` in `tests/system/test_gather.py`.
