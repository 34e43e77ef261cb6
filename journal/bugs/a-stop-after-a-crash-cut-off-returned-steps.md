# A stop after a crash cut off steps that had returned, with status 0

- **Found by** a model, which built the leases, and reproduced by another as a tester.
- **How it showed.** Steps had returned up to tick 2,000 when the power was cut. `stop` ended the run at tick 10, or at 1,440 if a `resume` had just begun.
- **Cause.** The members keep the robot's word only in memory, and under one clock.
- **Fix.** The log has how far steps were supplied, which bounds those that returned. Under a new clock, a stop saves all that was supplied before it. A stop of a halted run ends it as before, and then fails if that is short of the bound.
- **Not chosen.** Logging the robot's word costs a commit in each step. Computing the ticks in a halted run's stop needs holders that may be gone.
- **Tests.** `test_a_stop_after_a_crash_fails_if_steps_are_not_saved` and `test_a_stop_early_in_a_resume_keeps_the_steps_from_before_the_crash`.
- **Cost.** The stop also fails if the crash came in a step that never returned.
- **A relative.** A robot that died right after a step had not told the members of it, so a stop beside stalled holders saved 10 of 500 ticks. Any step that is supplied and leased now counts as returned
  (`test_a_stop_waits_for_the_last_step_of_a_robot_that_has_died`). A run that is stuck in a short step therefore takes 20 s to stop, and fails.
- **Left.** A model without inputs logged no steps, so neither fix reached it [until its leases were logged](a-stop-forgot-steps-that-only-read.md).
