# A standby with a full tail and no checkpoint never fetches again

- **Found by** a model, as tester `core`.
- **How it showed.** With `--copies 1`, after a stall of 35 s, a new standby took 32,768 ticks of blocks, and saving stood there for good.
- **Cause.** A full tail asks for nothing, only a checkpoint lets it be pruned, and checkpoints come only with new blocks. A new holder asks for none at first, and one that is under way can be lost.
- **Fix.** A tail that has no checkpoint to be pruned to is measured from the saved mark, as a learning module's already was. So it goes on until it has one.
- **Test.** `CopyTest.AStandbyFetchesOnUntilItHasACheckpointBehindWhichItCanPrune`.
- **Cost.** Such a tail can be longer than 32,768 ticks until then. Its limit in bytes stands.
