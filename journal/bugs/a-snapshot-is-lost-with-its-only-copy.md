# The simulation took a snapshot's only copy, and then missed it

- **Found by** `myelin_sim --many-runs --seed 812725` at 051553b: "the snapshot at tick 3968 is lost".
- **Wrong guess.** Two machines went with no `verify` between them, so the second loss seemed to have overtaken the repair. A listing of the disks showed that the first one did it.
- **Cause.** An unpaced run ended when one holder of a learning module had 1 of the snapshot's 30 pages. The other holder was retired at once. The product's verdict on those disks
  was "only one good copy of a snapshot of module m0". The simulation allowed the loss because its own count of copies left snapshots out, and then demanded the snapshot. No tick was lost.
- **Choice.** The product stays as it is. A snapshot can be recomputed, so saving does not wait for its pages. The judge could wait for two copies before each loss, but would
  then never strike in that time, when a holder's state is oldest.
- **Fix.** The losses come when they did. Before each, the judge counts every snapshot's whole copies. With one, the product must say so, which is a new check, and only then
  may the run lose a snapshot, until two copies have been seen again.
- **What failed.** A count by `read_snapshots` found two copies, because a log that still begins at tick 0 gives a fork any tick.
- **Test.** `test_a_snapshot_whose_only_whole_copy_is_lost_is_named_and_recomputed` puts real disks in that state. It describes the product, and needed no change to it.

Seed 4018 at 01c01b7 ended in the same way, after a page had been damaged and another host lost. The same gap in the count explains that, but the old commit was not run again.
