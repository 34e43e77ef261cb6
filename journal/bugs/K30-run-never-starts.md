# A run may never start (K30)

- **Found by** a model, in the simulation.
- **How it showed.** Two founders were killed before they had stored their empty log, and started again. `run` failed, with all three up.
- **Cause.** They counted as two lost disks.
- **Fix.** The launch tells a node that has never answered it to store an empty log, which counts only among all three. That is safe, since at most one of them can really have lost anything.
- **Test.** `test_log_outages.py::test_a_run_starts_though_two_founders_die_before_they_have_a_log`.
- **What stays.** If one founder restarts in that moment and another is down, those two may have begun without the third, so the launch fails. So it does if a founder refuses the run, or two of a fork's founders lack its past.
  The command says so, and no tick or input has been confirmed. `test_a_run_starts_though_one_founder_is_down_and_another_dies_before_it_has_a_log` is expected to fail.
- **Cost.** A flag in `Open`.

**Mended in 0.3.0.** If the launch has reached only one other founder, and that one has had no leader, nothing can have been voted for. The restarted founder then founds its log again.
