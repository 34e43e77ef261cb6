# `stop` on the two machines that are left drops saved ticks

- **Found by** a model, as tester `operator`.
- **How it showed.** It stopped at 300 after 400 were seen saved.
- **Cause.** Without three machines nothing was founded, and the run ended at one disk's commit mark.
- **Fix.** A retired member keeps the third seat, so the whole log is adopted.
- **Test.** `test_log_going_on.py::test_stop_on_the_two_machines_left_keeps_saved_ticks_or_says_so`.
