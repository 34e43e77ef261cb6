# A suspended node calls late ticks punctual

- **Found by** a model, as tester `clocks`.
- **How it showed.** After a suspend of 0.5 s with `--copies 1`, the first 10 to 38 ticks were no overruns.
- **Cause.** The node's clock had stood still, and it corrected its estimate of the run's only after a new round trip.
- **Fix.** Any bulletin is a lower bound on the run's clock, and some wait in the socket when the node wakes. One that is over 10 ms ahead moves the estimate at once. The tick path also adds the growth of `CLOCK_BOOTTIME` over `CLOCK_MONOTONIC` until its view has the step.
- **Failed try.** Bulletins alone left up to 25 ticks hidden on a busy machine, where the node's thread woke after the compute threads.
- **Test.** `suspended_holder_calls_late_ticks_punctual`, `ASuspendCountsOnceWhetherTheViewHasItYetOrNot`, `TakesTheTimeFromTheFirstBulletinAfterASuspend` and `AReadingThatNobodyAskedForOnlyMovesItForward`.
- **Cost.** One more reading of a clock for each paced task. If the leader is suspended too, the run's clock stands still, and the next 200 ticks still count as late.
