# The test of simultaneous steps had a race of its own

- **Found by** a run of the tests under load.
- **How it showed.** It found the value 5 in ticks 60 to 64.
- **Cause.** It noted a step's ticks from `tick()` before the step. If the other connection's step ended in between, this one rightly began later.
- **Fix.** A step that returns is held to the ticks that it reports. A refused one is still held to those from before.
- **Test.** `test_steps_at_the_same_time_log_no_values_for_ticks_that_they_were_not_sent_for`.
- **Cost.** None.
