# A command waits for ever for a killed node, and Ctrl-C does not end a wait for a node's disk

- **Found by** a model, as a developer, in reading the commands' waits.
- **How it showed.** `run` did not end after Ctrl-C while one of its nodes outlasted SIGKILL. `gather` ignored Ctrl-C while the disks that had its snapshots hung.
- **Cause.** `Child::end` waited without bound after the kill. `RemoteDisk` is in a library that could not see the count of interrupts.
- **Fix.** The command waits 10 s, names the process and goes on. The count is in `platform`, and a call to a node's disk ends at the first interrupt. A second one ends the wait for stalled disks while a fork is taken back.
- **Test.** `test_a_run_ends_though_a_killed_node_does_not` and `test_ctrl_c_ends_a_gather_that_waits_for_a_nodes_disk`. A fork's two waits have no test of their own.
- **Cost.** None.
