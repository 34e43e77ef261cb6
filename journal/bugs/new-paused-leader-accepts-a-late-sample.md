# A leader that had been paused accepted a late sample

- **Found by** the simulation, in one of 1,600 fresh seeds: "the sample for tick 8335 was accepted 4857 us late".
- **Cause.** A leader keeps the time, so it has measured no round trip. Deposed in a pause, it then read an answer that took 115 ms. That counted as its least round trip, and set its clock back by half of it.
  It judged a sample by that clock, and logged it once it led again.
- **Fix.** Until a former timekeeper has 32 round trips, it takes its least to be at most 1 ms, so a reading that was held up says little.
- **Test.** `RunClockTest.AFormerTimekeeperIsNotSetBackByAnswersThatWaitedOutItsPause`.
