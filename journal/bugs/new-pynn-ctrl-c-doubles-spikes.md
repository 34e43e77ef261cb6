# Ctrl-C at the end of a PyNN `run()` doubled spikes, or hung the next

- **Found by** a model, as tester `clients5`.
- **How it showed.** In a loop of `run(20)` with SIGINT at random moments, the next `run(20)` hung, or spikes were recorded twice.
- **Cause.** A run's data, its nodes' tick and the script's time were moved on one after another, and the interrupt fell between them. `reset()` had the same gap.
- **Fix.** Ctrl-C waits until those are all moved, and nodes that are not at the script's time are replaced. An exception from another signal's handler can still fall into that gap.
- **Tests.** `test_ctrl_c_at_the_end_of_a_run_loses_and_doubles_no_spike`, `test_ctrl_c_in_a_reset_leaves_no_population_in_the_old_trial`.
