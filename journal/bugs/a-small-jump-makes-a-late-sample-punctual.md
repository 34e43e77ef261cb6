# A sample that was 3 ms late was accepted

- **How it showed.** Once, in a simulated run whose clocks jumped. Its seed is lost, so both ways below were found by reading and then built directly. Which of them it was is not known.
- **First cause.** A member without the run's clock believed [any jump under 20 ms](new-clock-jump-makes-a-late-sample-punctual.md). It now looks twice a tick, and doubts every gap over 1 ms.
- **Second cause.** A follower's first reading of the clock may have been held up one way, which puts its estimate behind. It kept a verdict of that time after a better reading, and logged it when it took over.
  A new leader now judges again what it was not certain of.
- **Tests.** `SampleSealerTest.NorDoesAJumpOfAFewMilliseconds`, `SampleSealerTest.ANewLeaderDropsAVerdictThatRestedOnAHeldUpReadingOfTheClock`.
- **Left.** A jump of under 1 ms is believed. A real monotonic clock does not jump.
