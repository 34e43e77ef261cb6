# `stop` takes unreadable input logs for none

- **Found by** a model, as tester `copies`.
- **How it showed.** `stop` said "stopped at saved tick 0" of a run with 3,000, or failed and left a local run that did not resume.
- **Cause.** A read error passed for a missing log, and the new roster was stored before the log was read.
- **Fix.** That of rows 1.1 to 1.18: such a node counts as silent.
- **Test.** `test_stop_does_not_take_unreadable_logs_for_none`, `test_a_local_run_resumes_after_a_stop_that_could_not_read_its_logs`.
- **Cost.** None of its own.
