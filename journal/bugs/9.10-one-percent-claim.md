# The manual's 1% for conductance cells

- **Found by** a model, as a tester, with a reference that fires whenever it crosses the threshold.
- **Cause.** The test's reference integrated at 1 µs, but tested the threshold and counted the refractory time at whole ticks, as the engine does. So it measured the integration alone, and the manual took that for the whole error.
- **The true error** at a step of 1 ms is 0 to −59% in the 21 regimes, at 0.1 ms down to −11%, and at 0.01 ms to −1.5%. Most of it is crossings that fall back before the step ends.
- **Fix.** No number changes, since NEST fires on the same grid. The manual has the table, and `RatesAreAsFarFromThoseOfTheEquationsAsTheManualSays` holds each figure to a point.
