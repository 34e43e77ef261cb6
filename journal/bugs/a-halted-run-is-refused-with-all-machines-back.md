# A halted run is refused with all machines back

At 43b3cbf5, `myelin_sim --commands` failed seeds 63000683 and 63004041. With every machine back, reading kept failing with "fewer than two members of the input log still have it".

**Cause.** `verify` passed too early, in the same way in both.

1. The members are a, b and c. A founding gives c up, seats d, and dies after its first seed, on a.
2. c returns without its log. The repair gives it none, since the newest generation has no seat for it.
3. `verify` asks whether a, b and d have undamaged logs. They do, but b's is of the old generation, and d's is the empty one with which every node begins. So c's loss passes for mended.
4. a's disk is lost. The run goes by the old generation again, of whose members only b has a log.

The refusal at the end is right, since two members have lost their logs. In the second seed, n3's "founded anew" came from a second founding that died, and was not the cause.

**Fix.** While the generation of a halted run has had no leader, `verify` applies the quorum rule once more for each seed, with that disk emptied. It fails if any of those leaves doubt, until a command has completed a founding.

| other option | why not |
|---|---|
| Fail unless all three members have the new generation's log | It would also fail where the old members are whole, and the run survives any loss |
| Let the repair complete the founding | Spin [has found losses](../simulating-commands.md#what-spin-found) in copies of a lone seed |

`tests/sim/life_cycle/lone_seed_test.cpp` writes the first seed itself, so it does not depend on when a command is killed.

**Open.** The test's first draft cut the power under a live run, and then wrote the seed. `verify` then counted a last entry that only the seed's disk had, and failed for it.
So readers probably get that entry too, and would lack it after that disk's loss. Readers wait for such entries to be copied only in a generation that has had a leader. No sweep has shown this.
