# Leaving a job's block raised a failed stop again

- **Found by** `test_a_stop_that_cannot_save_returned_steps_fails`, when the command ended before `job.stop()`.
- **Cause.** The job then did not count as stopped, so the block's end waited for it and raised its exit status.
- **Fix.** The block does not wait for a job whose `stop()` has raised.
