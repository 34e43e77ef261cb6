# With one copy, a step waits for the time-out (open)

- **Found by** a model, reading the manual's pages against each other (J37).
- **How it shows.** In lock-step with `--copies 1`, the loss of a node that computes holds a step up for over 750 ms, not 5 to 30.
- **Cause.** The standby computes only once the node counts as failed.
- **Not fixed.** A shorter time-out would not do. The standby has no engine: it must build the module, load a checkpoint and recompute the ticks since then, which takes seconds for a large module.
  To have all that ready is `--copies 2`. And every stall of a few milliseconds would set it off.
- **Test.** `test_a_step_with_one_copy_does_not_wait_for_the_time_out`, expected to fail.
