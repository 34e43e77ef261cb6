# Readers took seconds for ticks

- **Found by** a model, as a tester of the clients.
- **How it showed.** `spikes(start=1 * pq.s, stop=2 * pq.s)` gave tick 1.
- **Cause.** `start` and `stop` went to the bindings unconverted.
- **Fix.** They are converted like any other tick, and so is that of `time_until`.
- **Test.** `test_readers_convert_times`.
- **Cost.** None.
