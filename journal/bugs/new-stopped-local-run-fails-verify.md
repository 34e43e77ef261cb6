# A stopped local run that has lost nothing fails `verify`

- **Found by** a model, as tester `copies`. The fix of 2.11 caused it.
- **How it showed.** After a crash and `stop`, or a `stop` during `resume`, the last snapshots were not in files on two disks.
- **Cause.** Only `run`, and a `resume` that reached its end, finished with the repair that writes and copies them.
- **Fix.** All of these call `secure_snapshots`.
- **Test.** `test_a_crashed_local_run_has_its_snapshots_twice_once_stopped`, `test_a_resume_that_is_stopped_leaves_its_snapshots_twice`.
- **Cost.** These commands end later if the run has snapshots.
