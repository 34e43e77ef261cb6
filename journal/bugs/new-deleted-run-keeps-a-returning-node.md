# A node that missed a run's end and deletion blocks the cluster

- **Found by** a model, as tester `tools`.
- **How it showed.** After its link returned, it refused every new run as "another run is in progress", and no command freed it. A fork's deleted scratch run did the same.
- **Cause.** A node hears of an end from the others' outcomes, which the deletion had removed. And it ignored the deletion, since it took the run for live.
- **Fix.** A deletion that comes from another node is obeyed if the run has no leader.
- **Test.** `test_other_runs.py::test_a_node_that_missed_a_runs_end_and_deletion_takes_the_next_run`.
