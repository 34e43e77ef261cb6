# At fine steps `v` stalls short of its goal

- **Found by** a model, as tester `steps`.
- **How it showed.** At 0.01 ms `v` was 1e-3 mV from NEST's, and 66 of 168 cells at 1.0001 times their rheobase never fired.
- **Cause.** A change under half a rounding was lost.
- **Fix.** `v`, `u` and `w` are Kahan's sums at steps under 1 ms, and at 1 ms in populations with long time constants. That follows from the model, so that all parts agree. At 1 ms, a `tau_m` that only an intervention makes long still has no remainder.
- **Cost.** See [numerics 4](../numerics-4.md).
- **Tests.** `slow_variables_test.cpp`, `rheobase_test.cpp`, `steps/fine_steps_leave_v_further_from_nest`.
