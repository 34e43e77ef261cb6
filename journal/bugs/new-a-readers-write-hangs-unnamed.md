# A reader's write to a hung local disk is not named

- **Found by** `test_a_write_to_a_local_disk_that_hangs_is_named`, in about one run of 20 (2 of 56 when it was traced).
- **How it showed.** `stop` of a crashed local run said nothing for 30 s. The trace of its hung call named `input-log/kept.log` in both failures, and `setup` in the passes.
- **Cause.** The crash had left entries on one disk only. Any reader, and so `stop`, first copies those to a second member, and that write went past `DiskCaller`.
- **Fix.** `change_log` makes it through `DiskCaller::to_its_end`. It is not left behind, since a `kept.log` that landed after a member's start would not have been read.
- **Test.** `test_a_reader_names_a_disk_that_hangs_while_it_copies_such_a_save` plants the lone entries, and fails without the fix. Both tests then passed 50 of 50.
- **Cost.** One thread for each such write.
