# With two zones, a slow third member is given up when its log is rewritten

- **Found by** a model, as tester `y-core`.
- **How it showed.** With syncs of 3.7 s and no other fault, the larger zone's loss took 202 to 498 accepted samples.
- **Cause.** A vote was awaited for 6 s. It may take three syncs: one under way, and two to replace the file.
- **Fix.** A member that answers and still votes is awaited for up to 22 s.
- **Test.** `LogSpreadTest.AVoterIsAwaitedForThreeSlowSyncs`, and `slow_third_member_is_given_up_at_a_rewrite` with `TIMED=1`.
- **Cost.** Such a member can hold samples for 22 s, and not 6 s.
