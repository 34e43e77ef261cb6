# The tracer of late ticks shared one step among all calm ticks

- **Found by** a model, by reading (K18).
- **How it showed.** In no run: 6,000 random stalls and slow links gave the same causes and loops before and after the fix. It takes a link with a reach of 1 and a late first tick after a calm block, and then names a loop that held nothing up.
- **Cause.** `OverrunTracer::find` returned a pointer to one member, and the next call changed that one's tick.
- **Fix.** It returns the step by value.
- **Test.** `OverrunTracer.FindsNoLoopWhereTwoModulesWaitedForEachOthersCalmTicks`.
