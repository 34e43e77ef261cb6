# A damaged page was dropped while its other copy could not be read

- **Found by** a model, reading the repair.
- **How it showed.** A snapshot's page was damaged on both disks, and one file was unreadable for a while. The repair removed the other, and the snapshot was lost.
- **Cause.** One order both fetches the other damaged copy and removes what is still damaged. The removal did not ask whether the copy had come.
- **Fix.** An order removes nothing unless all its transfers came, on a cluster and in a local run.
- **Test.** `test_a_damaged_page_is_kept_while_its_other_copy_cannot_be_read`.
- **Cost.** The damage stays, and `verify` names it, for as long as the other file is unreadable.
