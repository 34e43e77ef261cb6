# With two zones, one's loss took accepted samples and saved ticks

**Found** by a model, as tester `admitted` and `clocks`.

**Symptom.** About 100 accepted samples went with the zone that had two members. Just after the third member's crash, over 500 saved ticks changed.

**Cause.** Two members of one zone commit by themselves. Only saves waited for the third, and only until it was suspected.

**Fix.** The leader holds committed entries until the third member has synced them, and tells its followers how far to apply. Receipts, leases, saves, readers and the samples that modules get all follow from applied entries, so one gate covers them. The hold outlasts a change of leader or members, and a third member in doubt is replaced from its zone at once.

**Test.** `LogSpreadTest`, `Hold` in `test_consensus`, and the cases `zone_loss_takes_accepted_samples` and `two_zones_lose_many_saves_after_a_crash`.

**Cost.** With members in two zones, a seal takes a round trip between them, and the third member's crash holds samples for 135 ms and a catch-up. Holding only receipts and saves would avoid that, but a zone's loss would then take back actuator values.
