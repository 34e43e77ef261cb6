# Extending a run whose end lies within a block founded its input log anew

- **Found by** the simulation's life-cycle tests.
- **How it showed.** A resume with one member down founded the log anew for nothing, and then had no leader without a vouch.
- **Cause.** The fix for a lost extension took a holder's ticks past the run's end for one. A holder computes the whole of the last block.
- **Fix.** Only ticks past that block count.
- **Test.** `ARetiredFounderLetsNoShortenedLogVote/7`.

## A lost snapshot

At 01c01b7, with those needless foundings, `myelin_sim --many-runs --seed 4018` ended with a snapshot lost on every disk, after one loss at a time. The seed takes another path
now and passes, which shows nothing about the cause. No tick was lost, and a fork recomputes a snapshot.
By reading, the simulation may be at fault: a page of that snapshot had been damaged, and before the next host was lost it waited for `verify` only of a later run. Its own count of copies leaves snapshots out.
[A later seed](a-snapshot-is-lost-with-its-only-copy.md) was traced to that count.
