# Runaway firing gets one node after another killed (open)

- **Found by** a model, as tester `limits`.
- **How it showed.** One large sample made 50,000 cells at 0.1 ms fire at every other step. Holders of 300 MB were killed in turn.
- **Cause.** A spilled block keeps its spikes, so the budget frees nothing of such a tail, and a tail must reach a whole chunk before it is pruned.
- **Why it is open.** No fix was tried. Spikes would have to be spilled too, and everything that reads them from a tail would then have to wait for the disk.
- **Tests.** `limits/runaway_firing_kills_one_node_after_another`, an expected failure.
