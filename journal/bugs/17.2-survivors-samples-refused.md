# Samples that a briefly silent survivor had in time are refused

- **Found by** a model, as tester `admitted`.
- **How it showed.** Two members were paused for 2 s, and the third for 0.6 s as they woke. All that the third had taken meanwhile was late.
- **Cause.** A hearing waited 250 ms for a silent member, whatever was at stake.
- **Fix.** It waits as long as the outage lasted, up to 2 s, while the leader holds input that reached it late and may have left its sender in time. No wait can cover every silence, since a dead member must not stop the run.
- **Test.** `survivors_samples_are_refused`, `ASilentMemberIsAwaitedLongerForASampleThatItMayHaveHadInTime` and `ASampleInDoubtHoldsTheSealUpForTwoSecondsAtMost`.
- **Cost.** If that member is dead, the run stands up to 1.75 s longer after such an outage.
