# PyNN removed the folder of a run that went on

- **Found by** a model, as tester `clients`.
- **How it showed.** The script's link was down for 8 s over `end()`. That returned, and the cluster took no other run.
- **Cause.** The temporary folder was removed whatever had become of the stop, also by the watchdog.
- **Fix.** On a cluster the stop is confirmed by `myelin stop`. If that fails the folder stays, and the error says what to type.
- **Test.** `test_a_cluster_that_was_not_told_of_the_end_can_still_be_stopped`.
- **Cost.** One more short command for each trial on a cluster.
