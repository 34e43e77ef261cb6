# A holder that only stores was placed on a node too small for its tail

- **Found by** a model, as tester `holders`.
- **How it showed.** `--copies 1` on nodes of 1000, 60, 1000 and 60 MB. The standby went to a small node, for which `check` said 1 MB. Its tail took 107 MB, and the kernel killed it.
- **Cause.** Only computing copies counted towards a node's memory.
- **Fix.** The trial says how much of a module's memory is its tail. The planner puts a standby where that fits, `check` counts it, and `run` refuses a cluster on which it does not.
  A stored plan lacks that figure, so a standby that is chosen later, or by `resume`, goes by preference to a node that has room for the whole module.
- **Tests.** `Placement.CountsTheTailOfAHolderThatOnlyStores`, `RepairWithOneCopyTest.ANewStandbyIsOneWithTheMemory` and `Reseating.GivesTheStandbyToANodeThatHasTheMemory`.
- **Cost.** Standbys are placed after the computing copies, which are not moved to make room for them. So a nearly full cluster may be refused although another plan would fit.
