# `gather` makes a folder that nothing can read

- **Found by** a model, as tester `operator`.
- **How it showed.** Through an older copy of the folder it exited 0, and `verify` passed.
- **Cause.** It stored the folder's old list of nodes with the cluster's outcome.
- **Fix.** Nodes tell a client of a later list, which `gather` and `stop` take. `verify` opens a gathered run as readers do.
- **Test.** `test_log_readers.py::test_a_gather_through_a_copied_folder_can_be_read`, and `test_log_rule.py::test_gather_through_an_older_folder_needs_no_stop`.
