# A NaN that no step has reached fails a run with a preloaded sensor

- **Found by** a model, as tester `v-late`.
- **How it showed.** A lock-step script sent one sensor's samples ahead, stepped to tick 100 and paused for 24 s. The run failed for a NaN in tick 113, with 100 ticks saved.
- **Cause.** Since the [fix for runs that never failed](a-nan-ahead-never-fails-the-run.md), a failure is due 20 s after any sensor is sealed past it.
- **Fix.** The failure goes by the slowest sensor again. A step that is ahead of another program and waits for the failing tick tells the members so, and only then does the furthest sensor count.
- **Test.** `nan_ahead_fails_a_run_that_only_preloaded_a_sensor`, beside `nan_never_fails_two_programs_in_turn`.
- **Cost.** `KeepSteps` has one more field, which is sent only then.
