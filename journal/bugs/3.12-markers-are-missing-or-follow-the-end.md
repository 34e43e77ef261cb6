# A very late sample gets no marker, and the log grows after the run's end

- **Found by** a model, as tester `receipts`, from K41 and K42.
- **How it showed.** A sample 70,000 ticks behind raised `InputError` and left nothing. Samples sent after the end added markers that a follower never saw.
- **Cause.** The ledger could not tell an old empty tick from one with a sample. Nothing closed the log to markers.
- **Fix.** The ledger keeps old ticks as stretches of nothing, markers or samples, so an empty one gets its marker. It counts such *stragglers*, and readers look for them only if there are any.
  The leader proposes no input once the entry that ends the run is under way. So that a slightly slow sender still gets its markers, a paced run waits up to 250 ms for its last tick's sample.
- **Older still.** The stretches are bounded, to 9 minutes of a camera with 30 frames a second. Before those, the members [search the log](../markers-for-very-late-input.md). That file also says why no marker follows the run's end.
- **Tests.** `test_a_very_late_sample_gets_its_marker`, `test_markers_that_come_long_after_their_ticks_are_listed_in_order_and_inherited`, `test_the_input_log_does_not_grow_after_its_follower_has_ended`, `OldOutcomes.*`.
- **Cost.** Up to about 400 kB for a sensor in each snapshot. A fork reads its parent's whole log. A paced run whose sensor has no sample for the last tick ends 250 ms later. A sample after the end raises `RunError` where it was "late".
