# A retry with a step's values is refused, and a tick of 2⁴² or more is never answered

- **Found by** a model, as tester `clients`.
- **How it showed.** `send` with the very values that `inputs()` listed raised "already has another sample". A time stamp given as the tick left its receipt open.
- **Cause.** A step's later ticks are logged as repeats, whose fingerprint is that of no values. The sender used the greatest tick to mean that nothing is held back.
- **Fix.** A member follows a repeat back to the sample that it stands for. The sender uses an optional, and refuses far ticks itself.
- **Tests.** `test_a_steps_sample_may_be_sent_again_with_the_same_values`, `test_a_sample_with_a_time_stamp_for_its_tick_is_refused`, `LockstepSealerTest.ARepeatedTickTakesTheValuesThatItStandsForAgain`.
- **Cost.** None.
