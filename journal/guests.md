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
