# A kept connection marks early input late

- **Found by** a model, as tester `v-late`.
- **How it showed.** After a power cut and a resume, a sample that was sent 3 s early got a late marker, in 4 of 4 tries.
- **Cause.** The connection had not redialled yet, so its old clock had run on. The [fix for late samples](17.2-late-samples-accepted-after-an-outage.md) went by that clock, though the new one had started.
- **Fix.** The sender notes when it found the input late. If the new clock had started by then, that one judges it. While a node has told of the start without the time, the sender waits for the time.
- **Test.** `AClockThatWasAlreadyReplacedMakesNoSampleLate`. `kept_connection_marks_early_input_late` runs with TIMED=1, since it races with the redial. It also needed [a true `status`](status-calls-a-halted-run-running.md). The fault tests' checker no longer demands a marker for input that left after the new clock's start, or within 250 ms before it.
- **Cost.** None. Input that leaves before the new clock's start is still judged by the old one, unless the connection has heard of the resume.
