# A fork fails if a later part of its parent's input log is damaged

- **Found by** a model, as tester `samples`. The fix of 3.1 to 3.12 caused it.
- **How it showed.** One flipped bit near tick 200,000 failed a fork at tick 1,000.
- **Cause.** The fork read the whole log for late markers, even where the totals rule them out.
- **Fix.** It stops once it has seen all markers or, without stragglers, all that can be for its past.
  It still reads on to count the interventions that it leaves behind, but if it cannot, it says so and records no count.
- **Test.** `test_a_fork_does_without_the_end_of_its_parents_input_log`.
- **Left.** A parent with stragglers is read up to its last marker, since any of them may be for the fork's past.
