# A lagging follower fails as the nodes return; a new fork is behind its `--at`

- **Found by** a model, as tester `receipts`.
- **How it showed.** "No node has a good copy" of sound data; `saved()` of 992 for a fork at 1,000.
- **Cause.** The first is 1.8's. A fork computes its last inherited block again, and nobody waited for that.
- **Fix.** As for 1.8. Readers of a fork wait for its tick.
- **Test.** `test_log_readers.py::test_a_lagging_follower_waits_for_nodes_that_are_starting`, and the next one there.
