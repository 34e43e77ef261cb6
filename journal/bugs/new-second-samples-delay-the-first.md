# Second samples for a tick make punctual ones late

- **Found by** a model, as tester `samples`. The fix of 3.1 to 3.12 caused it.
- **How it showed.** A loop that sent freely for `run.tick()` got a sample into 43 to 330 of 4,000 ticks. A plan that was sent twice made 74 to 97% of another sensor's samples late.
- **Cause.** Every poll went through all samples that waited for another's answer, under the lock that `send` needs. They then went one for each round trip.
- **Fix.** They are set aside until their tick has an answer, and go together once it has a sample. The walk through early samples is made once, not for each member.
- **Test.** `Sending.OnceATickHasItsSampleAllOthersForItGoTogether`.
- **What is left.** On a loaded machine the loop got 2,745 ticks. With the plan 6 to 11% were late, against 1 to 3% in 87aed61, probably for the walk that remains every 25 ms.
