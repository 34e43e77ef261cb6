# An input gets the receipt of another

- **Found by** a model, as a tester. Another model reproduced it, and found the same for samples.
- **How it showed.** Two interventions for one tick were under way, and their fingerprints were equal. Both receipts said `accepted`, and the log had the second as late.
  The samples `[85436, 0]` and `[64669, 0]` for one tick were both `accepted`, and the log had only the first.
- **Cause.** An answer named its offer by the tick and 32 bits of a hash. Among 100,000 interventions for a tick, two are likely to share those.
- **Fix.** Answers, a step's repeats and the members' memory have all 64 bits. Files keep the lower 32, as before.
- **Tests.** `Sending.AnAnswerIsNotTakenForAnotherInterventionWhoseHashHasTheSameLowerHalf`, `test_a_second_sample_is_refused_though_half_its_hash_is_the_firsts`.
- **Cost.** Protocol 3 changed before its release: an answer is 4 bytes longer. A member needs up to 256 KiB more for each sensor, in each copy of its ledger.
- **Then in files.** After a restart, a member had only 32 bits from its snapshot. Store format 4 keeps all 64, at up to 256 KiB more for each sensor (`test_a_sample_is_told_from_one_that_a_snapshot_has`).
  A snapshot of an earlier format is read as before.
