# One full or hung disk blocks `fork`, and a hung one `gather`

- **Found by** a model, as tester `operator`.
- **How it showed.** Every fork failed beside a full disk. Beside a hung one, `fork`, `gather` and `export synapses` never ended.
- **Cause.** A fork left out only silent nodes, and a node's answers to pings passed for progress of its disk.
- **Fix.** A call ends when the node says that its disk hangs (see 7.3). A fork whose past a node cannot store begins again without that node.
- **Test.** `test_one_full_disk_does_not_block_a_fork`, `test_fork_and_gather_do_not_wait_for_a_hung_disk`.
- **Cost.** None in a sound cluster.
