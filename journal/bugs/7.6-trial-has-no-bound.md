# The trial of a model that learns had no bound in time or memory

- **Found by** a model, as tester `engine`; K15 by reading.
- **How it showed.** `check` of 3,000 neurons with a shared teacher had not ended after 100 s. Half a million sparse plastic synapses took it 3.2 GB.
- **Cause.** The lead-in of 640 ticks was in no budget, and a plastic event counted as a static one. The estimate of memory had 2 bytes for a weight of 4, none under `tsodyks`, and no tables.
- **Fix.** Ticks that are not timed end by the clock, and plastic events and pairs weigh more in the budget. The engine itself says what its tables will take, and both miniatures shrink until they fit, in their sources too. A teacher's loss is worked out once for neighbouring synapses, with the same bits.
- **Test.** `test_trial_bounds.py`, and `Trial.KnowsWhatLearntWeightsTakeBeforeTheyAreBuilt` and the two after it.
- **Cost.** A module whose lead-in is cut short may be put too low. A single tick is not interrupted. The estimates are of numerics 2, so they are up to twice too high for a replay or fork of 16-bit weights.
- **Found by its test.** A very small miniature had the bench's own few megabytes scaled up with it, to 1.0 GB for a module of 0.23. Those now count once.
