# The tracer of late ticks shared one step among all calm ticks

- **Found by** a model, by reading (K18).
- **How it showed.** It did not. 6,000 random stalls and slow links, with changes of leader, gave the same causes and loops before and after the fix, so it has no test of its own.
- **Cause.** `OverrunTracer::find` returned a pointer to one member, and the next call changed that one's tick.
- **Fix.** It returns the step by value.
