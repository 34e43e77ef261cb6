# A machine that was given up keeps its ticks if it is back for the next founding

- **Found by** a model, as a developer, by reading.
- **How it showed.** After `stop --without n0`, all three nodes and `resume` were started together. The run failed with "the input log lacks ticks", and n0's chunk of the dropped history counted as the run's.
- **Cause.** A node set such ticks aside when it was told of a later generation, but not when it took part in founding one.
- **Fix.** It then first sets aside what the foundings that it missed gave up.
- **Test.** `test_log_foundings.py::test_a_machine_that_was_given_up_and_is_back_for_the_next_founding_sets_its_ticks_aside`.
