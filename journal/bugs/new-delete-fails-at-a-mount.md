# `delete` fails halfway where a disk is mounted at `nodes/NAME`

- **Found by** a model, as tester `operator`.
- **How it showed.** The record went, the rest stayed, and the status was 1.
- **Cause.** The emptied mount point cannot be removed.
- **Fix.** It stays, and the rest goes. The same holds for one node's folder that is unreadable or read-only, which is named.
- **Test.** `test_delete_leaves_only_the_place_where_a_disk_is_mounted`, `test_one_unusable_data_folder_blocks_neither_resume_nor_delete`.
- **Cost.** None.
