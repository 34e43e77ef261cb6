# One weight for a whole projection gets both holders killed

- **Found by** a model, as tester `limits`.
- **How it showed.** `set_projection(weights=0.002)` on 16 million redrawn synapses had the kernel kill both holders, and again at each restart.
- **Cause.** The call lists every synapse, and nothing asked whether there was room.
- **Fix.** The engine claims the memory from its node first, also when it loads a checkpoint. Without room the run fails with both sizes, and the nodes live. A synapse counts as 70 bytes, or 54 under `tsodyks`; peaks of 59 and 44 were measured. Tails get that much less. Nodes report their claims, so a substitute or an heir is one that has room for them.
- **Left.** The call is in the input log, so the run goes on only on nodes with more memory. Refusing the call would need the leader to know every call that waits. A founding and a `resume` place modules before any node has reported a claim. After a power cut no node remembers one, so that needs claims on the disk.
- **Tests.** `ChangedPair.AsksForMemoryBeforeItSetsOrLoadsWeights`, `tail_memory_test.cpp`, `RepairTest.ASubstituteHasRoomForTheWeightsThatWereSet`, `limits/one_weight_for_all_kills_both_holders`.
