# A new leader's save was read from one disk

**Seen.** `myelin_sim --seed 410` at 972a4f2: a reader of a halted run got a save that only one member had synced.

**Cause.** That member had just been elected when the syncs of both others failed, so no other log had its ballot. The reader took that for a lost disk, and gave all of the newest log.

**Fix.** A ballot that one member has cannot have committed anything, so the longer of the other logs is the limit. The same history then passed.

**Test.** `QuorumTest.ReadersGetNoEntryThatOnlyANewLeaderHas`.
