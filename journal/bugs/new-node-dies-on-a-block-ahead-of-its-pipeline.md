# A starved node dies on a broken invariant

- **Found by** the fault test of a slow node, once, on a heavily loaded machine. Tester `core`, a model, had seen a sound node go silent once at 87aed61.
- **How it showed.** A sound node ended with `block.from - reach <= context_.heard[feed].to()`. Nothing was lost.
- **Cause.** By reading: a compute thread hands its block over before it shows its new tick. If it is held up in between, the twin's next block reaches the runner, which takes it for the one after a gap.
- **Fix.** A logged block that is ahead of both the pipeline and what has been fed waits.
- **Test.** `RunnerTest.ALoggedBlockThatIsAheadOfThePipelineWaitsForIt`, which plants the gap.
