# An unpaced run's record trails by seconds (open)

- **Found by** a model, as tester `clocks`.
- **How it shows.** With two modules on three nodes and two copies, ticks become readable up to 6 s after they were computed. Nothing is `degraded`.
- **Cause.** A trailing copy takes its twin's results only in a paced run, while the faster copy may run far ahead.
- **Tried, and not kept.** Removing the waits of unpaced runs left 21 to 68% of ticks computed only once.
- **Test.** `clocks/unpaced_record_trails_by_seconds`, marked as open.
