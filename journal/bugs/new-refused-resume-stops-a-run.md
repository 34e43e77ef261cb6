# A refused `resume --ticks` stops a live run

- **Found by** a model, as tester `t-core`.
- **How it showed.** With a member down, it stopped the run to move its end, and then refused to go on.
- **Cause.** It looked for absent members only once the run had stopped.
- **Fix.** It looks first, and stops the run only if it can resume it.
- **Test.** `refused_resume_stops_a_live_run`.
- **Cost.** None.
