# One bad disk makes a finished local run with snapshots exit 1

- **Found by** a model, as tester `copies`. The fix of 2.11 caused it.
- **How it showed.** All ticks were saved on two disks, the third folder was unreadable, and `run` failed.
- **Cause.** The repair that ends such a run gave up at a disk that it could not list.
- **Fix.** The other disks copy among themselves, and drop nothing meanwhile. `run` warns of the disk, and so does a `resume` that reaches its end, which failed likewise.
- **Test.** `test_one_bad_disk_does_not_fail_a_finished_run_with_a_snapshot`.
- **Cost.** None.
