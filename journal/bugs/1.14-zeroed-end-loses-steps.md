# Zeros at a log's end pass for a torn write

- **Found by** a model, as tester `suspects`.
- **How it showed.** 60 confirmed samples were lost, and the intact node died on an invariant.
- **Cause.** Nothing can tell the two apart, and the member was vouched for.
- **Fix.** A log with any unreadable end does not count beside a silent member: see [the rule](1-which-log-is-the-runs.md).
- **Test.** `test_log_going_on.py::test_zeros_at_the_end_of_one_input_log_lose_no_step`.
