# Two holders that sent one checkpoint never finished

**Seen.** With real processes, the reserve of a module with 520 MB of weights had not fetched one page after 105 s. It had no checkpoint to fetch them for.

**Cause.** A reserve changed from one holder to the other at the end of each chunk. If a large checkpoint was under way then, both sent it. The asker had one buffer,
so each sender's first piece threw out the other's, whose receipt then made that one begin again. Both filled their trickles for good. Modules that do not learn had the same fault.
The simulation's checkpoints are too small to go in pieces.

**Fix.** There is a buffer for each sender, and a reserve changes holders only when a checkpoint has come. `ShipperTest.ALargeCheckpointArrivesThoughTwoHoldersSendIt` has the case.
