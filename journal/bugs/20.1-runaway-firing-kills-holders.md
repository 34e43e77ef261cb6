# Runaway firing got one node after another killed

- **Found by** a model, as tester `limits`.
- **How it showed.** One large sample made 50,000 cells at 0.1 ms fire at every other step. Holders of 300 MB were killed in turn.
- **Cause.** A spilled block kept its spikes, so the budget freed nothing of such a tail, and a tail must reach a whole chunk before it is pruned.
- **Fix.** Spikes are spilled too. Only two things read them from a tail: a fork, which is on a disk thread anyway, and a runner that loads a checkpoint, which now waits for them. The case's nodes peaked at 185 to 237 MB, in one run.
- **Cost.** On a node that is short of memory, loading a checkpoint takes one more read of the 512 ticks before the saved mark. That was not timed.
- **Tests.** `SpillTest.SpikesLeaveTheMemoryToo`, the simulation's seeds that spill, and `limits/runaway_firing_kills_one_node_after_another`.
