# A resumed run takes no machine that was added before

- **Found by** a model, as tester `sharing`.
- **How it showed.** A run from a cluster of three was resumed on six. After one node's death it stayed on two machines beside three idle ones.
- **Cause.** The leader recruits only from the pool in the setup, which is of the run's first start.
- **Failed try.** The leader also asked every other node that it knew. It cannot tell a later machine from one that the run's cluster file leaves out on purpose, and [killed such a node](new-run-takes-nodes-that-its-file-leaves-out.md). That was undone.
- **Open.** A `resume` would have to store a new pool. Until then `cluster up` offers the machines.
- **Tests.** `sharing/resumed_run_takes_no_machine_added_before_it`, which is expected to fail.
