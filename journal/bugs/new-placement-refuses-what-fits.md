# `run` refused a model that fits on nodes of unequal memory

- **Found by** a model, as tester `core`.
- **How it showed.** Two nodes of 1,000 MB, two of 100 MB and one module of 160 MB: "node n1 would need about 0.2 GB of memory".
- **Cause.** Mirrored pairs are formed for speed, and each holds only what its smaller node does. `--compute-nodes` also chose without regard to memory.
- **Fix.** If no such draft fits, the planner takes the nodes with the most memory and places each copy by itself.
- **Test.** `Placement.FindsTheNodesThatHaveTheMemory`.
- **Cost.** Such a plan has no mirrored sides. A refusal takes one more search.

## With zones or shared hosts

- **Found by** a model, as tester `holders`: with `--compute-nodes 2`, 3 of 192 random clusters got a module on a node that was too small.
- **Cause.** The two largest nodes shared a zone or a host, so they made no pair.
- **Fix.** If the largest do not fit, each is taken with the largest that is apart from it.
- **Test.** `Placement.PassesOverALargeNodeThatSharesTheZoneOrTheHostOfTheLargest`.
