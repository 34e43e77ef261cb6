# `report` has figures of other runs

- **Found by** a model, as tester `tools`.
- **How it showed.** `peak_mb` was 123 for a run of 21, after a large one on the same nodes. A fork's `computed_once` was 0.09 with one copy.
- **Cause.** The peak was the process's. The fork's figures were divided by its inherited ticks too.
- **Fix.** A node resets its peak when it founds a run, and a fork's figures go by its own ticks.
- **Test.** `test_other_runs.py::test_a_report_has_only_the_runs_own_figures`.
- **What is left.** The very next run's peak includes what the node has not yet freed: 59 MB was seen. Nodes also sample their peak only now and then, so a run of 64 ticks can report too little.
  The test first met both, and now has a longer large run and a run in between.
