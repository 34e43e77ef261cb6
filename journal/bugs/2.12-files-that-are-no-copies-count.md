# A file counts as a copy though it is not durable, or was not read

- **Found by** a model, as tester `suspects`.
- **How it showed.** Saving went on with a synapse list whose folder had failed to sync. `status` found nothing wrong with a chunk that was empty on both disks.
- **Cause.** The retry found the renamed file readable. `status` counted names once its second of reading was up.
- **Fix.** The data folder remembers such files, and they count nowhere until they are written again. After a crash a node syncs the folders that had just changed. `status` reads for 3 s, and lists the rest as not counted.
- **Test.** `test_copies.py::test_a_failed_folder_sync_does_not_count_as_a_copy`, `::test_status_does_not_count_empty_chunks_as_copies`.
- **Cost.** `status` of a large stored run takes 2 s more, and its `short_of_copies` is never empty: `verify` is the go-ahead there.
