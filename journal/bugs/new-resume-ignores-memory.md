# `resume` gave a module to a node that lacked the memory

- **Found by** a model, as tester `core`.
- **How it showed.** A holder of a module of 160 MB was replaced in the cluster file. `resume` gave the module to a node of 100 MB beside idle large ones. The kernel killed it every second, and saving stood still.
- **Cause.** `follow_states` chose by state, holding and load, and a node that computes a module counts as having room for it ever after.
- **Fix.** A node tells its memory with its holdings, and `follow_states` uses the leader's `MemoryBudget`. A node without the memory only stores. The leader no longer takes a node that has yet to report for one with room.
- **Tests.** `Reseating`.
- **Cost.** One more field in a message of protocol 3.
