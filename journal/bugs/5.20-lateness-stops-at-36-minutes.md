# Lateness is never more than 2,147 s

- **Found by** a model, as tester `known` (K17).
- **How it showed.** After a pause of 37 minutes, `report` and `export overruns` gave 35.8.
- **Cause.** It was kept, sent and stored as 32 bits of microseconds.
- **Fix.** It has 64 bits. A block's values are still encoded in 32 each if they all fit, so stored runs read unchanged and no usual message grows. A coarser scale at the top of the 32 bits would have changed what stored values mean.
- **Test.** `test_reports_of_failure.py::test_lateness_of_over_36_minutes_is_reported`, which moves the nodes' clock.
