# `resume` founds the log anew on one stale member

- **Found by** a model, as tester `disks`.
- **How it showed.** Ticks 1,000 to 2,999 were computed again with other samples, and `verify` passed.
- **Cause.** A single log that said "over" was trusted beside a silent node.
- **Fix.** See [the rule](1-which-log-is-the-runs.md).
- **Test.** `test_log_going_on.py::test_resume_does_not_found_the_log_on_a_stale_end`.
