# Samples sent late in an outage are accepted after the resume

- **Found by** a model, as tester `admitted`.
- **How it showed.** All 200 samples that were sent 185 ms past their deadline during a power cut were accepted.
- **Cause.** They went again under the new clock, which found them early.
- **Fix.** The sender notes whether a sample or an intervention left past its deadline, and under a new clock offers it as late. A live sensor now takes such offers, as a replay does.
- **Test.** `sample_sent_late_in_an_outage_is_accepted`, `ASampleThatLeftPastItsDeadlineIsLateUnderANewClockToo` and `ASampleThatWasLateByAnEarlierClockGetsItsMarker`. The fault tests' checker again judges overdue samples that are answered after a resume.
- **Cost.** None. Their transit is reported as 0, since no clock saw both ends.
