# A run took a node that its cluster file leaves out

- **Found by** a model, as tester `v-share`.
- **How it showed.** A node was left out for its small memory. After a failure the leader recruited it, and the kernel killed it.
- **Cause.** A [fix](19.4-resumed-run-ignores-added-machines.md) had the leader ask every node that it knew.
- **Fix.** That fix is undone, so its bug is open again.
- **Tests.** `sharing/run_takes_nodes_that_its_cluster_file_leaves_out`.
