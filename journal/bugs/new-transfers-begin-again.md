# A lost connection undoes a catch-up, or leaves snapshots out of a `gather`

- **Found by** a model, as developer `transfers`, from a lead of 6.6.
- **How it showed.** A member whose connection broke sooner than its snapshot travelled never voted again. With connections reset every 2 s, `gather` left out the snapshots.
- **Cause.** A follower dropped all pieces after a lost one, and the leader began anew. A command could not tell whether its last call had been carried out, so it gave the node up.
- **Fix.** The follower tells how far it is, and the leader goes on from there. Calls are numbered, and a node repeats its last reply, so the command sends the call again.
- **Test.** `Recovery.AMemberCatchesUpThoughItsConnectionBreaksSoonerThanItsSnapshotTravels`, and
  `test_large_transfers.py::test_a_run_is_gathered_over_a_link_that_breaks_sooner_than_a_chunk_or_snapshot_travels`.
- **Cost.** A leader keeps entries for 10 s, not 1, for a member that falls silent in a catch-up. `gather` and `fork` wait 10 s for a node that dies meanwhile. Their parts have 1 MiB, not 4.
- **Left.** A catch-up still begins anew with each ballot.
