# A fork fails if a later part of its parent's input log is damaged

- **Found by** a model, as tester `samples`. The fix of 3.1 to 3.12 caused it.
- **How it showed.** One flipped bit near tick 200,000 failed a fork at tick 1,000.
- **Cause.** The fork read the whole log for late markers, even where the totals rule them out.
- **Fix.** It stops once it has seen all markers or, without stragglers, all that can be for its past.
- **Test.** `test_a_fork_does_without_the_end_of_its_parents_input_log`.
- **Still open.** If the model takes interventions, the fork reads the whole log to count those that it leaves behind. A parent with stragglers is read up to its last marker.
