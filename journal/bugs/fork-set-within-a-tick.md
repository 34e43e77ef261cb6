# A fork's changes took only whole ticks

`run.set` and `run.set_projection` took a time such as 2.5, but `fork --set`, `--set-projection` and Python's `fork` refused it, since they parse their own
numbers. Both ways now turn a time into a step with `step_at`. The test is `test_a_forks_change_acts_from_its_step`.
