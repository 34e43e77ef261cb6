# Additive STDP still drifted on regular trains

- **Found by** a model, as tester `numbers`.
- **How it showed.** Balanced pairs at 250 Hz were 0.0015 `w_max` off after 2,000 s, and the gap grew with time.
- **Cause.** The kernel's gains and losses are floats, a regular train repeats their rounding, and no bound forgets it.
- **Fix.** Where the exponents add up to less than 0.01, numerics 2 takes the scalar path, which is in double precision. Above that, the bounds hold the error under 10⁻⁴.
  This changed the pinned digest of numerics 2, which was not released.
- **Test.** `test_additive_stdp_does_not_drift_in_a_long_regular_train`.
- **Cost.** `engine_bench` on `region --plastic --neurons 30000` with additive exponents took 5.2 and 5.7 s a second, against 0.8 and 0.6 with the kernel, on one thread of a busy machine.
  The kernel had already taken 1.6 times as long as under numerics 1.
