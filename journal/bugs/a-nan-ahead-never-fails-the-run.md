# A NaN ahead of the steps never fails the run

- **Found by** a model, as tester `u-core`.
- **How it showed.** In lock-step, a robot that read each tick's value before it sent that tick's sample waited for ever. So did a step, once the failing module's holder had restarted, or if it was the first of two programs that one script steps in turn. All came with the fix of 14.4.
- **Cause.** The failure was put off until the failing tick was supplied by all programs. And the log keeps only that tick, before which every new copy stopped, so none found the failure's text again.
- **Fix.** One program's samples for that tick are enough, and a run without steps fails once all earlier ticks are supplied and saved. A new copy goes on into the failing tick once the earlier ones are saved. A robot may also wait for the failing tick's value before it supplies earlier ticks, which the leader cannot tell from an idle one. So an actuator's stream and `at()` raise there, once the steps have stood still for 10 s. That error names the tick and not the cell, and the run waits on for samples or a stop.
- **Test.** `nan_never_fails_a_loop_of_sends`, `nan_never_fails_two_programs_in_turn`, `nan_never_fails_a_robot_that_sends_in_batches` and `restart_forgets_a_nan_ahead`.
- **Cost.** None.
