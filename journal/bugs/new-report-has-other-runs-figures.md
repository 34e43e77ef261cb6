# `report` has figures of other runs

- **Found by** a model, as tester `tools`.
- **How it showed.** `peak_mb` was 123 for a run of 21, after a large one on the same nodes. A fork's `computed_once` was 0.09 with one copy.
- **Cause.** The peak was the process's. The fork's figures were divided by its inherited ticks too.
- **Fix.** A fork's figures go by its own ticks. A node gives freed memory back and resets its peak when it joins another run. `malloc_trim` was not enough: it leaves the top of each thread's arena,
  so a small run still had 70 to 115 MB. Each thread now keeps one block in its arena. Shrinking those under a trim threshold of 0 makes glibc give the tops back.
- **Test.** `test_other_runs.py::test_a_forks_rates_go_by_its_own_ticks` and `test_a_report_does_not_have_an_earlier_runs_memory`.
- **Cost.** From a node's second run on, glibc's thresholds are fixed at the highest that it would choose itself, so a run may keep more of what it has freed. A module that learns still lowers them.
