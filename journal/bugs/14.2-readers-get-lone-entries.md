# Readers got entries that only one disk had

**Found** by a model, as tester `core` and `admitted`.

**Symptom.** `export inputs` gave 784 samples, and 768 after one disk's loss. A `stop` event was taken back likewise.

**Cause.** A founding's first seed made all that it had inherited readable. A reader's copy counted though it had gone to a folder that the reader had just made. And only a second seed called a founding's entries committed.

**Fix.** Inherited entries count only as far as a second disk has them. A copy goes only to a folder that has the member's log and stays in place. A local reader stores the commit mark beside a first seed.

**Test.** `QuorumTest.AFirstSeedDoesNotMakeALoneEntryReadable`, and the cases `half_founding_lets_readers_take_a_lone_entry`, `reader_counts_a_folder_that_it_made_as_a_copy` and `old_disk_takes_a_stop_back`.

**What is left.** On a cluster, readers do not wait for the repair to store that mark, and in a read-only folder nobody can. A founding's own events can then still be taken back.
