# A change of members holds a step up for 50 ms

- **Found by** the simulation, in the test for steps without an actuator.
- **How it showed.** 750 ms after a member of the input log was lost, one step took up to 52 ms, not 5 to 30.
- **Cause.** In lock-step only the leader answers. It applied the step's seal between two ballots, and so told nobody. The client saw no other leader, and asked again only after two periods of 25 ms.
- **Fix.** The client asks again at once when the leader's status shows a tick as sealed that has had no answer.
- **Test.** `LostNode.HoldsNoStepUpForLong`, in simulated time.
- **Cost.** None.
