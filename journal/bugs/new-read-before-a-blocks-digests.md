# A read from a damaged module log looked before a block's digests

- **Found by** AddressSanitizer, in the simulation's seeds.
- **How it showed.** A read of 8 bytes before the digests of a run's first block, in lock-step and in other runs that keep one for each tick. No wrong answer was seen.
- **Cause.** A reader that knows no digest gives the mark 0, and the tick before that was rounded towards 0, into the first block.
- **Fix.** A mark must lie after the block's first tick.
- **Test.** `myelin_sim --seeds 200..249` under `make sanitize-address`.
