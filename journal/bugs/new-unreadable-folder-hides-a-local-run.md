# One unreadable folder made a whole local run unreadable

- **Found by** a model, as tester `operator`.
- **How it showed.** `digest`, `export`, `gather` and `fork` failed with that folder's error, though the other disks had every tick.
- **Cause.** Errors of listing the module log, and of asking for a node's lock, escaped.
- **Fix.** The first is that disk's answer, so the reader asks the next. The second counts as no node running there.
- **Test.** `test_one_unreadable_folder_hides_nothing_of_a_local_run`.
