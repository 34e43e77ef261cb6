# A reserve without the synapse lists fails its run

- **Found by** a model, as tester `t-core`.
- **How it showed.** Both holders came back empty after the reserve had stood in. The run failed, though without reserves it is recomputed.
- **Cause.** The reserve failed the run as soon as every node had said that it lacks the lists.
- **Fix.** As for a lost chunk, it first gives a command 5 s to say that it restores them.
- **Test.** `ListStoreTest.FailsTheRunOnlyOnceEveryNodeHasSaidThatItLacksThem`. The tester's script met its trigger in only some runs, so it is not kept.
- **Cost.** Without a command, the run fails 5 s later.
