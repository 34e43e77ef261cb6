# `gather` waits for a silent machine at every snapshot

- **Found by** a model, as tester `tools`.
- **How it showed.** With one node hung, each snapshot took 5 s, and a signal did not end the command.
- **Cause.** Each search made new connections, and did not ask whether it was interrupted.
- **Fix.** `gather` and `fork` keep their connections, which remember who is silent, and look for an interrupt at each snapshot.
- **Test.** `test_faulty_files.py::test_gather_does_not_wait_for_a_hung_node_at_every_snapshot`.
- **Cost.** None.
