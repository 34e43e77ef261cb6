# A halted run is refused with all machines back

**Open.** At 43b3cbf5, `myelin_sim --commands` fails seeds 63000683 and 63004041. That sweep of 10,000 was ended early. Ten thousand others at 8ab08e9c had no such failure.
With every machine back, reading keeps failing with "fewer than two members of the input log still have it".

In the first, a founding is cut short, n1 returns with an old image, and `verify` passes, which makes that loss good. Then n0's disk is emptied.
So `verify` may have passed while a member still lacked the log. In the second, n3 keeps saying that the log has been founded anew. Neither is traced.

Both also fail without [the change for readers of a first seed](readers-of-a-first-seed-disagree.md).
