# The first step after a rest waits 120 ms for a lost leader

- **Found by** a model, reading the manual's pages against each other (J37).
- **How it showed.** If the leader was lost just before a robot that had been idle for a second stepped again, the step took up to 120 ms, not 5 to 30.
- **Cause.** Only a seal made the members' patience short, and a lost leader seals nothing.
- **Fix.** A step that has waited for 6 ms says so to all members, with empty `Offers`. They then take the short patience, counted from that moment.
- **Test.** `LostNode.HoldsNoStepUpForLongAfterTheRobotWasIdle`, in simulated time.
- **Cost.** Three small messages each time that a waiting step looks for the leader. An idle run is as quiet as before.
