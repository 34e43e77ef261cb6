# The first frames after a restart of all nodes are late

- **Found by** a model, as a tester.
- **How it showed.** Frames that had been sent seconds ahead were refused for the first ticks of the resumed clock.
- **Cause.** Members drop what they hold when a new clock begins. The client sent early samples again only after two rounds of 25 ms. Those for the clock's first 25 ticks did not count as early,
  and went 32 KiB at a time, the next only once the oldest was answered.
- **Fix.** Under a new clock, the client sends all samples for open ticks again at once.
- **Test.** `Sending.AllOpenSamplesGoAgainAtOnceUnderANewClock`.
- **What is left.** The clock begins 100 ms after the run is ready, whether or not a client has found the nodes again.
- **Cost.** None.
