# A kept connection lost its place at a resume

- **Found by** a model, as tester `robots` and as tester `record`.
- **How it showed.** `tick()` fell to 0 or leapt ahead while the input log was rebuilt. After all machines were replaced, the connection said that the run had ended. `unaccepted_for` was 0 after a local resume.
- **Cause.** The view followed a new member through its log, with the old clock. The cluster file was read only for known nodes' addresses. A local resume makes a new connection, which did not get the offers' state.
- **Fix.** A new generation drops the clock, and the tick stays at what it inherits. A session that hears nobody tries the file's other nodes. The wait of an offer is carried over.
- **Test.** `View.TheTickKeepsItsPlaceWhileNewMembersReadTheirLog`; the cases `tick_jumps_during_a_resume`, `kept_connection_misses_a_resume_on_new_machines` and `unaccepted_for_forgets_at_a_resume`.
- **Cost.** None.
