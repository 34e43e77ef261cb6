# A NaN past the end failed the run

- **Found by** a model, as a tester.
- **How it showed.** A cell became NaN in tick 1500. Runs of 1473 to 1500 ticks failed too, with nothing saved, so the ticks that led to it could not be seen.
- **Cause.** A run without input computes its last block of 32 ticks whole.
- **Fix.** A run with own cells has `exact_end`, like one that takes input.
- **Test.** `test_a_nan_fails_only_the_runs_that_reach_it`, and the simulation's seeds with own cells.
- **Cost.** Such a run hashes each tick's output, and stores that digest.
