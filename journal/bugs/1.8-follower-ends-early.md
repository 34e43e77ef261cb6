# A follower ends with part of the record

- **Found by** a model, as tester `history`.
- **How it showed.** It exited 0 when all nodes restarted, or after a `stop` that reached one node.
- **Cause.** Nodes that were reading their disks passed for having left the run, and certainty was never weighed again.
- **Fix.** Such nodes, and those that a command has taken out, count as coming back. An end that only a stored outcome tells of needs fresh witnesses.
- **Test.** `test_log_readers.py::test_a_follower_goes_on_or_fails_when_all_nodes_restart`, and the next one there.
