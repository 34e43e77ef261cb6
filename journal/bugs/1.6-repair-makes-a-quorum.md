# The repair turns a stale end into the whole run

- **Found by** a model, as tester `disks`.
- **How it showed.** Readers gave half of the record with status 0.
- **Cause.** A copied outcome or log counted as a second witness.
- **Fix.** A copy counts only once it is admitted: see [the rule](1-which-log-is-the-runs.md).
- **Test.** `test_log_readers.py::test_the_repair_does_not_turn_a_stale_end_into_the_whole_run`.
