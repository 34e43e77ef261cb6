# With members a few milliseconds apart, a witness came too late

- **Found by** a model, as tester `core`.
- **How it showed.** Nodes 5 ms apart, `deadline = 100`, and a robot cut only from the leader: 74 of 80 samples were `late`, though both followers had them 100 ms early.
- **Cause.** A follower bore witness at the deadline, and the leader waits for at most 3 ms after it, whatever the distance.
- **Fix.** A follower bears witness half a round trip earlier. That leaves nothing out, since it only vouches for samples that beat their deadline by as much.
- **Test.** `AFarFollowerBearsWitnessSoThatItsWordArrivesByTheDeadline`. The tester's script: 0 of 200 late.
- **Cost.** With a round trip of 2 ms or more, followers send the leader more samples that it already has.
