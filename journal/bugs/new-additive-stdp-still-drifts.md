# Additive STDP still drifts on regular trains

- **Found by** a model, as tester `numbers`.
- **How it showed.** Balanced pairs at 250 Hz are 0.0015 `w_max` off after 2,000 s, and the gap grows with time.
- **Cause.** Gains and losses are floats, a regular train repeats their rounding, and no bound forgets it.
- **Fix.** None yet, and none tried. It needs the additive kernel's steps in double precision.
- **Test.** `test_long_learning.py`, expected to fail.
