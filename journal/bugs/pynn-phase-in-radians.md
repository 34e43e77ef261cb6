# A phase in degrees becomes radians

- **Found by** a model, as tester `u-clients`.
- **How it showed.** `ACSource(phase=90 * pq.deg)` had a phase of 1.57 degrees. It came with the fix of 16.7.
- **Cause.** Neo converts an angle to a dimensionless number, which was tried first.
- **Fix.** `phase` is converted to degrees, and the parameter's own units are tried first.
- **Test.** `pynn_phase_in_degrees_becomes_radians`.
- **Cost.** None.
