# Samples that only the survivor of an outage had are late if another member leads next

- **Found by** a model, as tester `senders`.
- **How it showed.** Two of three members were away for 2 s. The third had 180 samples in time, and none was accepted.
- **Cause.** A follower bore witness only to the last 64 ticks, and a new leader sealed the whole outage at once.
- **Fix.** A leader that finds over 24 ticks overdue holds a [hearing](../../docs/internals/samples.md#deadlines). Followers send only what was in time whatever the error of their clocks, so nothing late gets in.
- **Tests.** `test_input_that_only_the_survivor_of_an_outage_had_in_time_is_accepted`, and `SampleSealerTest`'s `AfterAnOutage...`, `ASilentMember...` and `ASummonedMember...`.
  Three older tests of the sealer now let the members answer the summons; their expectations are the same.
- **What is left.** A survivor that is itself silent when the others return is not waited for beyond 250 ms: the run must go on with two members. After a shorter outage, witnesses have only the grace.
- **Cost.** After an outage, a round trip more before ticks without a sample are sealed. With a member down, as long again as the outage, up to 250 ms. Between members, `Offers.asked` now names a hearing.
