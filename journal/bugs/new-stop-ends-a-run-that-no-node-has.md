# `stop` ends a run at tick 0 on nodes that never had it

- **Found by** a model, as tester `tools`.
- **How it showed.** With the wrong data folders it exited 0.
- **Cause.** No log at all was taken for a run that had not begun.
- **Fix.** `stop` and `resume` fail, and write nothing.
- **Test.** `test_log_rule.py::test_stop_does_not_end_a_run_that_no_node_has`.
