# Numerics 2

The fixes of 5.2, 5.4 to 5.6 and 5.14 change bits. A setup's number reaches the engine as `EngineOptions::numerics`, and replays and forks take their source's.
Each path of numerics 1 is behind a test of that number: `Precision`, narrow weights, the dopamine kernel, rough decays, lifetimes, carries, and the waiting reset.

- **Tests.** `Numerics.OfLearningChangeOnlyWithTheirVersion` pins both; its digest for 1 is the one that 87aed61's engine gives. `Numerics.OfAStaticModelAreTheSameInEveryVersion` keeps the old digest. `test_formats.py` resumes, replays and forks stored runs.
- **Cost.** Rough, on a very busy machine: the table at the end of [learning.md](../../docs/guide/learning.md#speed).

The checksum's signed overflow under the sanitizer (8.7) was in the AVX-512 intrinsic that sums lanes. They are now summed as unsigned, with the same bits.
