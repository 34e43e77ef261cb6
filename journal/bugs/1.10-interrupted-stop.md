# An interrupted `stop` leaves a local run that never resumes

- **Found by** a model, as tester `disks`.
- **How it showed.** `resume` said for ever that the log had been founded anew.
- **Cause.** Only `stop` could found a local run's log, and it saw an ended run.
- **Fix.** A local `resume` weighs the disks too, and finishes or repeats the founding.
- **Test.** `test_log_going_on.py::test_a_local_run_resumes_after_an_interrupted_stop`.
