# `report` has figures of other runs

- **Found by** a model, as tester `tools`.
- **How it showed.** `peak_mb` was 123 for a run of 21, after a large one on the same nodes. A fork's `computed_once` was 0.09 with one copy.
- **Cause.** The peak was the process's. The fork's figures were divided by its inherited ticks too.
- **Fix.** A fork's figures go by its own ticks. The memory is **mended only in part**. A node gives freed memory back and resets its peak when it joins another run.
  After a run of 165 MB a small one still had 70 to 115 MB. That is no leak: with fixed thresholds for glibc's allocator and a later trim it fell to 30. The allocator keeps the top of each thread's arena,
  and part of the earlier run is freed only after the reset. Fixed thresholds would change the time of every tick, so they were left.
- **Test.** `test_other_runs.py::test_a_forks_rates_go_by_its_own_ticks`, and `test_a_report_does_not_have_an_earlier_runs_memory`, which is expected to fail.
