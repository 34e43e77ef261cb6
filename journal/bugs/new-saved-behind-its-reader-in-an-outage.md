# In an outage `saved()` is behind its own connection's reader

- **Found by** a model, as tester `links`.
- **How it showed.** With the client cut off or all nodes killed, `saved()` was 32 ticks behind what `spikes()` had given, a third of the time.
- **Cause.** After 1 s of silence it answers from the last status. Readers have sessions of their own, and hear of saved ticks sooner.
- **Fix.** A Python connection notes how far its readers of spikes, probes and actuators have got, and `saved()` is at least that unless the run has ended.
- **Test.** `test_bad_links.py::test_in_an_outage_the_saved_mark_is_not_behind_its_own_reader`.
- **Cost.** None.
- **Left.** In an outage it can still be behind what another connection has read.
