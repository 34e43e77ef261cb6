# Own cells lost precision in three ways

- **Found by** a model, as a tester.

| How it showed | Cause | Fix |
|---|---|---|
| With `last = t` in the reset and `t - last > 1.25` as the threshold, a cell fired 17 spikes for 100 after 19 hours | The variable rounded the time to 8 ms, and `t` was rounded to meet it | The variable keeps a remainder, and sums and comparisons that have `t - last` subtract the two halves apart |
| A variable with a time constant of hours stood still beside fast cells, or after a `set` had made it slow | The population's mean rate decided whether it kept a remainder | Each cell's present rate decides. The array is left out only if no cell can ever need it, which changes no bits |
| Exponential cells failed the run at their first spikes, with `rk2` or a steep slope, where Brian2 runs | The upswing overflowed, and was checked before the reset | A variable with its own `exp` in its equation is checked after the reset. Any other still fails at once, so that a division by zero does not pass for firing |

- **Not chosen.** Capping `exp` would have let `rk4` run too, but with an absurd adaptation current in place of an error.
- **Test.** `tests/unit/engine/own_cells_test.cpp`, `tests/system/test_brian2.py`.
- **Cost.** A fast variable whose rate differs between cells, or can be set, takes an array and four operations more.
