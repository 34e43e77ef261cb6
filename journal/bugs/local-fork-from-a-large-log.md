# A local fork called a sound module log damaged

- **Found by** a model, as a tester, in a fork of `burst --plastic`. Nothing was lost, but the fork could not be made.
- **Cause.** Blocks from a module log of over 32 MB are read as spilled ones, and completed afterwards. They kept the mark that says where the rest is. The wire drops that mark, but a local fork has no wire, so its own disk was asked for the parent's file.
- **Fix.** The mark is cleared before the blocks leave the parent's disk.
- **Test.** `test_a_local_fork_begins_from_a_large_module_log`.
