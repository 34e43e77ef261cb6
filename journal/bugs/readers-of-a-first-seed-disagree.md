# Readers of a founding that died disagreed by one entry

**Seen.** One of 10,000 fresh histories of `myelin_sim --commands`, 61008493 at 8ab08e9c: a reader ended with 144 entries after a follower had got 145.

**Cause.** A `resume` had died after its first seed. If a member has lost its disk, that may have been the second seed, so readers take the founding's own entry as committed.
The follower still listed a retired member, whose disk was empty, and took it. The later reader did not list that member, and a member that is not listed did not count as lost.

**Fix.** Both readers now ask the same thing. A member that the founding itself gave up never got a seed, so it does not count. One that is given up afterwards counts as lost.
Either half alone would have quieted this seed, and left the other case.
