# A `resume` beside a `stop` said that the input log was lost

- **Found by** a model, as tester `sealing`.
- **How it showed.** A crashed run with two of three nodes back, and `stop` half a second after `resume`. After 25 s the resume said that "their data is lost". Nothing was.
- **Cause.** The stop took the nodes out of the run after the resume had opened it, so no leader came. `Supervisor::check_start` blamed the disks without looking at what the members had said of their logs.
- **Fix.** It speaks of lost data only if a member that answers lacks its log. Otherwise it says that no leader was elected, as when `stop` is given meanwhile. The resume still waits those 25 s.
- **Test.** `test_restarts_during_a_stop.py::test_a_resume_that_a_stop_overtakes_does_not_call_the_log_lost`.
- **Cost.** None.
