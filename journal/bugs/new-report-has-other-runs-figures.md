# `report` has figures of other runs

- **Found by** a model, as tester `tools`.
- **How it showed.** `peak_mb` was 123 for a run of 21, after a large one on the same nodes. A fork's `computed_once` was 0.09 with one copy.
- **Cause.** The peak was the process's. The fork's figures were divided by its inherited ticks too.
- **Fix.** A fork's figures go by its own ticks. The memory is **not mended**. A node now resets its peak when it founds a run, but a small run still reported about 155 MB in three of six tries,
  also with a run in between and with a reset at every joining. So the node seems to keep the memory itself, which was not traced.
- **Test.** `test_other_runs.py::test_a_forks_rates_go_by_its_own_ticks`, and `test_a_report_does_not_have_an_earlier_runs_memory`, which is expected to fail.
