# Over long round trips, one node's restart halted the run

- **Found by** a model, as tester `core`.
- **How it showed.** Three nodes 80 ms apart: in 3 of 8 restarts of the leader, the run was resumed under a new clock and lost 2 s.
- **Cause.** A restarted leader called the run halted after 300 ms without the clock, though a node had reported that it had it, and the question was on its way.
- **Fix.** After such a report it waits for 3 s. The wait has an end, since that node may not hear the leader.
- **Tests.** `RestartedLeader.CallsNoRunHaltedWhileItAsksAFarNodeForTheTime` and `DoesWithoutAClockThatItIsNeverTold`. The tester's script: 0 of 8.
- **Cost.** If the last node with the clock dies in that moment, the run is found halted 2.7 s later.
