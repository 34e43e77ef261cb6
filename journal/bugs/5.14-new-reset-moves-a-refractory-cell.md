# A new `v_reset` moved a refractory current-based cell

- **Found by** a model, as tester `pynn`.
- **How it showed.** Spikes at 28, 52, 76 and 100 ms, where NEST has 28, 66 and 90.
- **Cause.** A refractory cell's `v` is a countdown, and `v_reset` is read again at its end.
- **Fix.** Under [numerics 2](numerics-2.md) the new value waits, as part of the interventions' state, until the cell is no longer refractory. Conductance cells still move, since NEST's equations clamp them to it.
- **Test.** `test_a_new_v_reset_does_not_move_a_refractory_cell`, `NewReset.*`.
- **Cost.** While a value waits, ticks do not overlap, and one in which some fall due works out the population's resets again.
