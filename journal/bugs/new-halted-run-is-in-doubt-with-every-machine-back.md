# Readers of a halted run doubt its last entries with every machine back

- **Found by** `myelin_sim --commands`, in about one seed of 1,000.
- **How it shows.** Readers refuse, and say that the last entries may have been committed, until `myelin stop` or `resume`. Nothing is lost.
- **Cause.** Only a leader or one of those commands settles entries past the commit mark. Nodes that no longer take part in the run elect no leader.
- **Tried.** No fix. After a power cut in a save, real nodes did elect a leader with one disk emptied, with two copied, and after a `stop` that was killed at three places. Another run cannot displace a halted one.
- **Test.** `test_log_readers.py::test_a_halted_run_that_no_node_takes_part_in_is_read_with_every_machine_back`, expected to fail. It plants the trigger by removing each node's file `current`. How the simulation's seeds get there is not traced.

**Mended in 0.3.0.** A reader asks the node with the newest log for the entries past its commit mark. Members without a log no longer count as lost disks in a generation that has had no leader.
