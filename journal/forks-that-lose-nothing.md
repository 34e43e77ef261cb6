# Forks that lose nothing

## The problem

[Forks](forks.md) were built on the claim that nodes need to know nothing of them. That was wrong. A tail begins with its chunk, but a snapshot only at
its checkpoint, so the command filled the gap with blocks made from the record. They chain by digest like any others, and have no intake.

A new holder makes up the state at the first tick and asks its twin for the blocks from there. While the twin's tail still began at the first tick, which
is for about 4,352 ticks, it got the filled ones. Either it recomputed them and failed the run, or it stored them without the checkpoint, and passed for a
copy of the state. After each disk had been replaced in turn, `verify` passed and nothing could resume. No test had given a young fork a new holder, and the
simulation had no forks.

## Options

Only the last was built.

| option | why not, or why |
|---|---|
| inherit whole blocks from the chunk's start | snapshot files do not have them, each would grow by up to 4,096 ticks of intake, and stored forks would stay broken |
| a flag in each block, which a tail refuses behind its base | stored forks have no flag. Refusing the blocks would also drop the only copies of their record |
| tails that begin at any block | every reader and the chunk writer count on whole chunks |
| **nobody makes up a fork's first state** | a new holder's tail has no base, so it is stranded, and the existing path fetches its twin's whole. It needs only `forked_at`, which stored forks have |

By induction every checkpoint of a fork is then at or after the inherited one.

A disk that the earlier release had already spoiled is recognised by a block that has spikes in its record and counts none. Its record still serves, its state
does not count, and the archive copies the twin's. If both were spoiled, `verify` now says so, and a fork of it recomputes from the input log. A module that
recorded no spike in those ticks cannot be told from one that was quiet. Calling it spoiled would condemn good runs, so it is trusted, and fails at its first digest.

## Relatives

| fault | found by | repair |
|---|---|---|
| a holder resent spikes from up to 512 ticks back, without those of unrecorded populations | reading | it resends nothing from before the inherited checkpoint |
| a lock-step parent's marks within a block were compared with blocks that have no digests of ticks | reading | they are skipped |
| totals were too high if the snapshot came from a disk that ended inside the parent's `Save` | reading | such a snapshot is not used |
| a snapshot of over 1 GiB ended the node that sent it, and could not be sent to one | reading | parts of 4 MiB. One of 1,426 MiB was forked on a cluster of three local nodes, with an equal digest |
| a fork could not begin unless all three members of its input log answered | the simulation, in 7 of its first 100 seeds | they open it as founders |

I had not guessed the last. "Open it as after a restart" also took away the members' votes.

## The simulation

The fork's code read the parent through a session with a thread of its own. It now takes a `ParentRecord`, and a disk says whether its calls may run on other threads.
So `myelin_sim --forks` makes forks with the product's code, and gives each to the same storms, audit and oracle as any run.

One seed of 600 found a stall that any run could have. A member with an empty disk asked for the setup at most every 200 ms, from whoever it heard first. A new member
with no log beat in step with that, so the one that had the run was never asked. Others now go first.

With the first repair taken out, 2 of 40 seeds fail. Most new holders got the checkpoint in the same shipment as the blocks, which is why the fault hid.
Taking out the first or second relative's repair failed none of 40 and 60 seeds, so those have unit tests.
