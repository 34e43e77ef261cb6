# A local `resume` refused beside a read-only disk, after another had missed a founding

- **Found by** a model, as tester `second`.
- **How it showed.** After 25 s it said that the data may be lost, though all three disks could be read.
- **Cause.** By reading: `can_go_on_to` counts the read-only disk as a voter, whose node is never started.
- **Fix.** None yet, and none tried.
- **Test.** None in the project yet.
