# Of two launches at once, one hung and blocked the cluster

- **Found by** a model, as a tester.
- **How it showed.** One command was refused. The other said "building the modules" for good, and the cluster took no other run.
- **Cause.** A node went to the first `Open` that it read, so each command got some nodes. The one with two members began its log, and from then on ignored refusals.
  The other's nodes joined it later by invitation, without the synapse lists that only `Open` carries. If both homes of a module were among them, no node had its synapses.
- **Fix.** Commands [claim all nodes first](../claiming-a-cluster.md). A refusal ends a launch until its first tick.
- **Tests.** `test_rival_launches.py`, `NodeClaimsTest`.
