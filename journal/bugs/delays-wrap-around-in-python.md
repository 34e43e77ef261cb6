# Delays wrap around in Python

- **Found by** a model, as tester `t-clients`.
- **How it showed.** At steps of 1 ms, `synapses.delay * 15` gave 44 for a delay of 20.
- **Cause.** The column was of `uint8`.
- **Fix.** It is of `int32`.
- **Test.** `test_arithmetic_on_delays_does_not_wrap_around`.
- **Cost.** 16 bytes for a synapse in those columns, where it was 13.
