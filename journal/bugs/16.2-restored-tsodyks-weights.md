# Restored `tsodyks` weights stop acting

- **Found by** a model, as tester `steps`.
- **How it showed.** After 16 rounds of `scale=3` and `weights=0.3` a spike delivered nothing, while exports listed 0.3.
- **Cause.** All weights of a bundle shared one unit, which followed the largest weight that there had ever been.
- **Fix.** Once set, the weights are floats, and go through the same arithmetic as the export's. What they send is summed as integers in bands of seven octaves, so no order of threads changes a bit. Lowering the unit when all weights are set would have kept the vector kernel, but not mended a series of calls that each set some, nor a small weight beside a large one.
- **Cost.** See [numerics 4](../numerics-4.md).
- **Tests.** `ChangedPair.SendsASmallWeightAfterAndBesideALargeOne`, `steps/restored_tsodyks_weights_stop_acting`.
