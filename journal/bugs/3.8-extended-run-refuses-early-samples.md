# An extended paced run refuses samples that came before its clock began

- **Found by** a model, as tester `clients`.
- **How it showed.** After extending a run of 1,000 ticks, the quicker of two sensors had its first 19 ticks refused.
- **Cause.** Ticks past the end were sealed ([3.1](3.1-extended-replay-lacks-samples.md)), and the new clock began at the least seal. After a stop the seals differ by the sensors' deadlines, with the same result.
- **Fix.** Nothing past the end is sealed, and the clock begins at the greatest seal, or as near to it as the other sensors' delays let the modules compute.
- **Tests.** `test_an_extended_run_accepts_samples_that_came_before_its_clock_began`, `LedgerTest.AResumedClockBeginsWhereEverySensorIsOpenIfTheDelaysAllow`.
- **Cost.** None beyond 3.1's.
