# A snapshot that was empty on both disks failed `verify` for good

- **Found by** a model, as tester `mends2`.
- **How it showed.** On a cluster the two files were never dropped, also after a restart.
- **Cause.** The fix that keeps damage until the other copy has come. An empty file was answered as one that the node lacks.
- **Fix.** It travels as one zero byte, which mends nothing.
- **Test.** `test_a_snapshot_that_is_empty_on_both_disks_is_dropped`.
