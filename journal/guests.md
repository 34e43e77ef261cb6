# Guests: moving the computing, and not the record

## The problem

In five minutes of the full `lab` on 36 ordinary machines, 11% of ticks were late, and four fifths of those because both copies of some module were on machines that had turned bad, while good ones stood idle.
Replaying the stolen times showed that leaving bad machines helps only if a move takes about a second. In 0.3.0 a move changed who keeps the module: the new holder copied every old chunk (1 MB for each second of the run's age, for 200,000 neurons) before the old one could go.
Readers also waited for up to 5 s, since saving needed exactly the two holders.

## Options

None but the last was built. The others fell on paper, so their figures are counts and not measurements.

| | for | against |
|---|---|---|
| Chunks stay wherever they were written, and the holders change | no storing keeper, so no further traffic | readers, `verify`, the repair, `drain` and the archive all need a map of former holders; after 100 moves every machine has some of every module |
| Guests that never log | no rule for releasing them at all | the record then hangs on the two machines that were left for being bad, and a module with both copies away needs three streams of blocks |
| Guests whose tails begin within a chunk | 2.7 MB less for a move, on average | the two disks that save a block would no longer have its whole chunk, which is the one argument that no tick is lost; the module log and its recovery assume it |
| **Fixed keepers, and guests that log a tail from a chunk's start** | old chunks never move, and nothing that reads them changed | a keeper whose copy is away takes its blocks, as a reserve did |

## What the design turned on

- **"Both keepers have synced it" is too weak a reason to drop a chunk.** A keeper that only stores is seldom among the copies that a save compares. After a restart it may be unable to confirm its tail, and then replaces it without writing the chunk. So guests wait until both keepers have *written* it.
- **Guests must not wait for that for long.** A new keeper reports a gap until it has the whole past, and a guest's tail would fill meanwhile and stop the run. So after a second a guest writes the chunk itself. That also covers both keepers being down, with no further rule.
- **Release needs a step of its own.** A guest that stores goes on vouching, so slow keepers would never have "all that it vouched for". One that parts stops counting, and its entry has the saved mark.
- **The third disk is a guest that never computes.** With any two of three, a twin and the disk that copies from it often beat the other twin, and the digests went uncompared. Hence the wait of 96 ms, and reports of blocks that are not yet synced.

## What failed

- The burst's planner removed a storing holder by value before it made it a helper, and so listed a guest twice. A new check in the simulation found that in all ten burst seeds.
- Every checkpoint that a move or a late twin asked for also went to the keepers that store. They now take two in a chunk at most.
- The first benchmark ran at 0.35 of real time: nodes in network namespaces of their own all pin to the same cores. It now gives each its own.

## Measured

The moves' own figures are in `docs/internals/moves.md`. With each of four nodes ten times slower for 5 s in turn (`benchmarks/moves.py --slow`), alternately with c72a0148, which has reserves in memory only:

| three rounds | c72a0148 | with the third disk |
|---|---|---|
| readable at p99, ms | 222, 299, 489 | 152, 113, 133 |
| at p99.9 | 283, 436, 676 | 255, 149, 382 |
| `computed_once` | 0.22, 0.29, 0.27 | 0.27, 0.37, 0.24 |
| MB/s sent for the module | 5.4, 7.0, 6.9 | 7.1, 6.5, 10.9 |

The host held the cores back in the later rounds, and more so for the new build, which had a second benchmark beside it: its third round had 2,216 late ticks. Three of the four nodes are members, so the leader is slow in some of these spells too, which no third disk helps.
`computed_once` is nearly all the 10 s in which a holder is slow and skips ahead, so these runs can neither show nor rule out a small rise.

The full `lab` on 36 ordinary machines, one run each, with the new controller as well:

| | 0.3.0, 60 s | new, 40 s |
|---|---|---|
| readable: median; p99.9 | 43; 1,409 ms | 65; 181 ms |
| `computed_once` | 0.023 | 0.013 |
| late ticks | 0 | 4.4% |

There a machine sent 7.8 MB/s. Moves took 0.5 to 0.8 s at best, but 7 of 18 were called off: their targets lost 30 to 50% of their time once loaded, and had nothing left to catch up with.
The median rose, perhaps because relays waited for keepers that only store. They no longer do, but that was not measured again.

## What is open

[Head starts](head-starts.md) have since closed 2 to 4, and count the bytes of 1.

1. **Traffic is not cut.** A third disk takes as much as a reserve did, and a module with both copies away takes twice that. Most of a block is the module's own spikes, which a disk must have to count for a saved tick. What is left to gain is the checkpoint, about a third.
2. **A move fetches twice its state,** since the chunk's blocks come too, and after the checkpoint, which ages meanwhile. Sending them first needs a tail without a state that the module log can recover.
3. **One report decides that a guest is level.** A guest that is only just able to keep up takes over at its first lucky moment. It should have to stay level for some hundred milliseconds.
4. **A guest that cannot catch up asks for a checkpoint every half second,** which loads its wire and its source until the move is called off.
5. Modules that learn or have synapse lists have no third disk, and their guests first copy every page.
6. When both keepers are lost, the third disk carries the module on, and the old chunks have to be recomputed. Runs of over 100 modules have no third disks, since relays pair only the reports of two holders.
