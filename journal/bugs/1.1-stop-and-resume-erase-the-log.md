# `stop` on an ended run, and a later `resume`, erase the input log

- **Found by** a model, as tester `operator`.
- **How it showed.** With no fault at all, every member discarded its log.
- **Cause.** `stop` stored a generation that it had planned and never founded, and nodes dropped their logs on an `Open` that named it.
- **Fix.** A folder takes only a generation that nodes have, and never an older one. `resume` opens nothing until the nodes have answered. A node sets an older log aside.
- **Test.** `test_log_going_on.py::test_stop_of_an_ended_run_does_not_spoil_a_later_resume`, and the next one there.
