# `stop` takes a damaged log for a witness

- **Found by** a model, as tester `disks`.
- **How it showed.** It stopped at 1,216 of 3,552 ticks, and the only whole log was then discarded.
- **Cause.** The planner counted any log that was not empty.
- **Fix.** See [the rule](1-which-log-is-the-runs.md).
- **Test.** `test_log_going_on.py::test_stop_does_not_trust_a_damaged_input_log`.
