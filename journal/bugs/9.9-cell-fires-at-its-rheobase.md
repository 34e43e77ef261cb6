# A cell fires at exactly its rheobase

- **Found by** a model, as a tester: the default `IF_curr_exp` fired at 3.4 Hz under 0.75 nA.
- **Cause.** `v' = v leak + I gain` in single precision has a fixed point that is off by a rounding times `tau_m / step`, to either side.
- **Options.** A threshold raised by that error would grow tenfold at steps of 0.1 ms, and a jump of exactly 15 mV would no longer fire a cell.
  The form `v + (I gain - v lost)` stalls below its goal, but by less than the constants' errors once `tau_m` is a few steps. Double precision only makes it rarer: NEST fires 9 of 90 such cells.
- **Fix.** In exact arithmetic `v` crosses from below only if the step's drive is more than the leak takes at the threshold. That comparison has a few roundings whatever the step.
  If it fails and `v` would reach the threshold all the same, `v` stays. No other value changes, so the pinned digests hold. Numerics 1 and 2 get a limit of minus infinity, and need no kernel of their own.
- **Relatives.** Alpha and delta synapses; conductance cells and the EIF cell without its exponential current; a cell whose `v_rest` is its threshold, where `v` underflowed to 0.
- **What is left** is the other side: `v` stalls once its change is under half a rounding. With 12 substeps in a step of 0.1 ms, 66 of 168 `IF_cond_alpha` cells stayed silent at 1.0001 times their rheobase, and none at 1.0005.
- **Tests.** `rheobase_test.cpp`, at steps of 1, 0.1 and 0.01 ms.
