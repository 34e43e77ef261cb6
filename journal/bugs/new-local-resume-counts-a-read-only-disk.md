# A local `resume` refused beside a read-only disk, after another had missed a founding

- **Found by** a model, as tester `second`.
- **How it showed.** After 25 s it said that the data may be lost, though all three disks could be read.
- **Cause.** The command counted the read-only disk as a voter, whose node is never started, and so founded nothing for the disk that was behind.
- **Fix.** If the members cannot go on without such a disk, it counts as silent, and the log is founded anew on the others.
- **Test.** `test_a_local_run_resumes_beside_a_read_only_disk_after_another_has_missed_a_stop`.
- **Cost.** None known.
