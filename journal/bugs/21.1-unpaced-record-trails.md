# An unpaced run's record trails by seconds (open)

- **Found by** a model, as tester `clocks`.
- **How it shows.** With two modules on three nodes and two copies, ticks become readable up to 6 s after they were computed. Nothing is `degraded`.
- **Cause.** A trailing copy takes its twin's results only in a paced run, while the faster copy may run far ahead.
- **Tried, and not kept.** Removing the waits of unpaced runs left 21 to 68% of ticks computed only once.
- **Test.** `clocks/unpaced_record_trails_by_seconds`, marked as open.

Holding the faster copy back would keep both computing, but was not built:

| rule | against it |
|---|---|
| stop while its oldest unsaved block is over 120 ms old | the mark must drain all its blocks before it goes on, so a coupled brain idles for one round of saving in each cycle: about a quarter of its time, by arithmetic |
| stay within the ticks that were saved in the last 150 ms | where saving itself takes longer, as on a slow disk, the window shrinks to nothing. A node cannot tell that from a slow twin |
| stay within 100 ms of the slowest copy, which the leader knows | the one to try, with `--arms`. An unpaced run then goes at the pace of its slowest machine at each moment, and not on average |
