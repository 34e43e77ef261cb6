# Default snapshots outgrow their tenth of the disk

- **Found by** a model, as tester `keeping`.
- **How it showed.** After a fork set 2 million static weights, its default snapshots took 26% of the free disk, and a longer fork filled it.
- **Cause.** Their ticks are chosen at the start, from a copy's memory then. Set weights add 4 bytes each to every later checkpoint.
- **Fix.** The estimate has 4 bytes for each weight that could be set in a module that takes interventions.
- **Cost.** Such modules get fewer default snapshots, also if nothing is ever set, so a fork from between two recomputes for longer.
- **Tests.** `SnapshotSchedule.LeavesRoomForWeightsThatAnInterventionMaySet`, `keeping/default_snapshots_outgrow_their_tenth_of_the_disk`.
