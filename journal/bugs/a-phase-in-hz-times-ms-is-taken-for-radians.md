# A phase in Hz times ms is taken for radians

- **Found by** a model, as tester `v-late`.
- **How it showed.** `ACSource(phase=360 * f * t)` got 5,156.6 degrees in place of 90.
- **Cause.** Neo rescales any dimensionless number to degrees as if it were in radians, and only one without any unit was exempt.
- **Fix.** Only a quantity with a unit that is defined by the radian is converted to degrees.
- **Test.** `pynn_phase_from_frequency_and_time_is_57_times_too_large` and `test_only_an_angle_is_converted_to_degrees`.
- **Cost.** None.
