# `status` calls a halted run running, just after all nodes restart

- **Found by** a model, while tracing [a sample that was marked late](a-kept-connection-marks-early-input-late.md).
- **How it showed.** For 300 ms, `status` said "running", with the old clock's first open tick. A script then sent input as if the resume were done.
- **Cause.** A new leader waits that long for a node that has the clock, before it says that the run is halted.
- **Fix.** While a leader answers and no node has the clock, `status` waits for that verdict, for up to 1 s.
- **Test.** `kept_connection_marks_early_input_late`, with TIMED=1.
- **Cost.** That wait.
