# With members a few milliseconds apart, a witness came too late

- **Found by** a model, as tester `core`.
- **How it showed.** Nodes 5 ms apart, `deadline = 100`, and a robot cut only from the leader: 74 of 80 samples were `late`, though both followers had them 100 ms early.
- **Cause.** A follower bore witness at the deadline, and the leader waits for at most 3 ms after it, whatever the distance.
- **Fix.** A follower bears witness half a round trip earlier. That leaves nothing out, since it only vouches for samples that beat their deadline by as much.
- **Test.** `AFarFollowerBearsWitnessSoThatItsWordArrivesByTheDeadline`. The tester's script: 0 of 200 late.
- **Cost.** With a round trip of 2 ms or more, followers send the leader more samples that it already has.

## What the fix's tester found

- **Found by** a model, as tester `sealing`.
- **A far member takes the lead.** Followers kept the near leader's round trip for good, since they dropped every reading that was over 100 ms longer. Starting afresh after a second of such readings was
  tried and undone: tester `steps`, a model, showed that a one-way queue then moved a robot's clock by 60 to 150 ms (`RunClockTest.ALastingQueueOnOneWayDoesNotMoveIt`). The next fix covers this case too: 0 of 80 late.
- **A frame takes longer to send than the grace.** Followers pass samples on early if the client says that it cannot reach the leader, but it said so only of samples sent far ahead. It now says so of any
  (`Sending.TheOtherMembersHearOfOneThatIsSilentAboutASampleThatIsDue`). The script: 71 of 90 late before, 0 of 60 after. It takes 100 ms to notice, so a wide sample with a shorter deadline can still be late in that time.
