# Slow variables of own cells stand still

- **Found by** a model, as tester `cells`.
- **How it showed.** A threshold with `vt += b` and a time constant of hours kept its bits for a minute, as did calcium beside a fast buffer.
- **Cause.** A reset cleared the remainder, arrivals had none, and slowness was judged by a variable's own coefficient.
- **Fix.** A cell in which a value comes back to its variable is computed in double precision. In the others, arrivals go through the remainder. [Numerics 4](../numerics-4.md) has the reasons and the cost.
- **Tests.** `slow_variables_test.cpp`, `OwnCells.ClocksAndCurrentsTieInEitherPrecision`, and the two `cells/slow_` cases.
