# A step's ticks were logged with another connection's values

- **Found by** a model, as tester `core`, by reading. It then showed in the first test.
- **How it showed.** Two connections step at once, one 5 ticks with `1` and the other 20 ticks with `2`. The log had `1` for ticks 5 to 19, for which nobody had sent it.
- **Cause.** After its first tick a step offers repeats, and a repeat stood for whichever sample the log had accepted last. One that came too late got a marker, which is read with that sample's values too.
- **Fix.** A step's repeat names its sample by the fingerprint. The leader logs it only if that sample is the last accepted one. Otherwise the tick is sealed without a sample or a marker, and the repeat
  is refused, so the step raises `RunError` as before. A long step sends its values again every 32,768 ticks, so that any member still knows them.
- **Tests.** `test_steps_at_the_same_time_log_no_values_for_ticks_that_they_were_not_sent_for`, and two in `LockstepSealerTest`.
- **Cost.** In protocol 3, a step's repeat has the fingerprint as its `turn`. The stored format is the same. A step's sample is hashed once more by the client and by the leader.
