# Second samples for a tick make punctual ones late

- **Found by** a model, as tester `samples`. The fix of 3.1 to 3.12 caused it.
- **How it showed.** A loop that sent freely for `run.tick()` got a sample into 43 to 330 of 4,000 ticks. A plan that was sent twice made 74 to 97% of another sensor's samples late.
- **Cause.** Every poll went through all samples that waited for another's answer, under the lock that `send` needs. They then went one for each round trip.
- **Fix.** They are set aside until their tick has an answer, and go together once it has a sample.
  The search for early samples that a member lacks, every 25 ms, begins where it last found one.
- **Test.** `Sending.OnceATickHasItsSampleAllOthersForItGoTogether`.
- **What is left.** On a loaded machine the loop got 2,745 ticks. With the plan 0 to 0.4% are late, and 0 to 0.5% in 87aed61 beside it. Only a profile shows the search's part: it took a quarter of the client's time.
