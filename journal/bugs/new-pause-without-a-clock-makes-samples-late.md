# A pause of members that have no clock makes what they hold late

- **Found by** a model, as tester `senders`. It came with [the fix for a jump](new-clock-jump-makes-a-late-sample-punctual.md).
- **How it showed.** Restarted members were paused for 0.15 s before they had the run's clock, and none of the 100 punctual samples that they held was accepted.
- **Cause.** Every gap in a member's time was taken for a jump of its clock. By that clock alone the two cannot be told apart.
- **Fix.** `ClockGaps` compares it with the times in senders' questions. A gap is discounted only as far as the two clocks have moved apart, or in full if no sender was heard on both sides of it.
- **Tests.** `SampleSealerTest.ASendersClockTellsAPauseFromAJump`, `test_a_pause_of_members_without_the_clock_makes_no_input_late`.
- **What is left.** A member that gets the clock just as it wakes may know only an older question, and then takes that question's age off, usually under 25 ms. A jump can pass for a pause by
  the least time that any earlier question was on its way. With a clock that does not jump, no late sample is accepted.
- **Cost.** None.
