# Frequent snapshots get both holders killed for memory

- **Found by** a model, as tester `operator5`.
- **How it showed.** A module that `check` gave 21 MB took a snapshot every 50 ticks on nodes of 200 MiB. Its holders were killed in the run, and again at each start.
- **Cause.** Each snapshot puts a checkpoint of 5 MB into the tail and the module log. A start loaded all of a chunk's checkpoints, also those of snapshots that were long written.
  So did the repair, to write those that were left. And nothing holds a run back while its snapshots wait for the disk.
- **Fix, in part.** A start on a large log leaves out the checkpoints that a running node would have pruned: those before the last of an unbroken series of intact snapshots.
  The repair loads nothing from before the first unwritten snapshot.
- **Test.** `test_a_start_does_not_load_the_checkpoints_of_written_snapshots`, whose peak fell from 191 to 25 MB, and `LeanRecovery.LeavesOutTheCheckpointsBeforeThatOfAWrittenSnapshot`.
- **Cost.** A start reads those snapshots, to see that they are intact. The log that it then writes anew lacks the checkpoints that were left out.
- **Open.** Unwritten snapshots take memory without a bound, in the run and at a start, so the tester's case still kills the holders (`test_snapshots_that_wait_for_the_disk_take_bounded_memory`).
  Holding a copy back for them was not tried. A start also still loads every checkpoint of a module that has pages.

What was left open here has since been [mended](../bounded-memory.md).
