# `check` ignores its deadline behind a long delay

- **Found by** a model, as tester `numbers`.
- **How it showed.** With a heavy shared teacher and one delay of 250 ms, it had not ended after 300 s.
- **Cause.** The bench went on until every source had been heard, whatever the clock said.
- **Fix.** It gets 5 s past the deadline for that.
- **Test.** `test_trial_bounds.py::test_check_ends_on_a_shared_teacher_behind_a_long_delay`.
