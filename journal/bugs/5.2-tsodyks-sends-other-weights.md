# A large `tsodyks` projection sent other weights than its export listed

- **Found by** a model, as tester `engine`.
- **How it showed.** With 2²² lognormal weights, 813 of 1,024 probed synapses were over 1% off, and 191 sent nothing.
- **Cause.** Weights were rounded to 16 bits of the largest possible one, while exports list the static bundles. With 26 bits a list's small weights were lost in the same way.
- **Fix.** Each static bundle has plastic synapses of its own, in a power of two that divides its unit, so there is no rounding left to list. See [numerics 2](numerics-2.md).
- **Test.** `test_tsodyks_sends_the_weights_that_the_export_lists`, `Tsodyks.SendsAListedWeightWhateverOthersThereAre`.
- **Cost.** 4 bytes a synapse for 2, and a table for each band of a list. A run of numerics 1 exports what it did before.
