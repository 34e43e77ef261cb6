# `Job.stop()` returns though the cluster goes on

- **Found by** a model, as a developer.
- **How it showed.** With the nodes out of reach, or the job's command killed, `stop()` returned without a word and the run kept the cluster.
- **Cause.** It ended the command, and looked neither at its status nor at its last words.
- **Fix.** It raises `RunError`, once, unless `wait()` has told how the command ended. Where that would hide another exception, or keep other jobs from being stopped at exit, it warns.
- **Test.** `test_a_jobs_stop_raises_if_the_cluster_goes_on`, `test_a_stop_that_fails_does_not_hide_the_exception_that_caused_it`.
- **Cost.** None.
