# An input that was refused as past the end is logged as late

- **Found by** the simulation, with `--forks --seed 3023`, after a change of timing.
- **How it showed.** An intervention was refused because the run ended before its tick, and then got a late marker.
- **Cause.** A run without an exact end seals a few ticks past its end. From then on the leader took another copy of the offer for a late one.
- **Fix.** Those ticks are refused before and after that seal.
- **Test.** `SampleSealerTest.ARefusalPastTheEndHoldsOnceTheLastSealHasPassedIt`.
