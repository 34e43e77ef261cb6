# Room on the disks: a forecast, spares that stay empty, and an archive

## The problem

The full `lab` keeps 82 MB a second, or 7 TB a day, and nothing could be trimmed. On eight disks of 157 MB a run of 24 hours started without a word.
All six holders were full after 33 s, and both empty spares a second later, since a substitute copies its module's whole past.

## Spares

| option | verdict |
|---|---|
| A node copies old chunks only while a share of its disk stays free | No. It would also refuse the copy that a dead disk makes necessary, and on a disk that is 90% full of other things it would refuse all repair |
| The substitute counts the past as done | No. It would then pass for complete, the full holder would leave the placement, and nobody would notice its death |
| The leader names the tick before which the past is on two other holders, one of them full | Chosen. The substitute reports the skipped stretch as its gap, so every count stays true, and it copies as soon as that tick falls |

My first version only paused the copying. A gap was everything from the first missing chunk to the newest, so a second pair of substitutes could not count on what the first had written, and a resume
forgot it all. Skipping, and then checking the rest, mends both. The repair of stored runs would have filled the spares after the end, so it has the same rule.

On real nodes with two holders of 20 MB, the substitutes ended with 9 of 11 chunks each, and the full disks with the other two. The first such run showed a fault that the simulation had not:
the command took the lasting gap for a loss, recomputed the module onto a spare, and filled that. It now goes by the same rule as the leader.

## The archive

**How a node knows what has moved.** A stub in place of each file would let every scan stay local. But writing a stub needs room on a disk that is full, which is just when the archive must help, and stubs die with their
disks. So nothing is written: whoever lacks a file looks in the archive. An overlay under `Files` would have done that everywhere at once, and was rejected since a hanging archive would then hang the lane that writes chunks and pages,
and every node would seem to have a copy. Jobs on the archive have threads of their own, which are left behind.

**Who keeps the other copy.** By slot in the placement, two holders that swap could each let go on the other's word. A pledge stored in the archive goes stale when its node loses its disk. A rank by a hash of name and chunk
needs no agreement: a node lets go only on the word of a higher one, so the highest never does, and each keeps half.

**Ticks that are given up.** A founding sets later chunks aside on the nodes, but cannot reach an archive that is away. So each file is kept under the oldest generation that has all its ticks, and nothing there is ever set aside.

**An empty mount point.** The command makes the run's folder, and nodes only open it. That also catches a path that is not shared.

A wrong guess: I expected no chunk ever to return to a node. After `verify`, a holder asks for what it lacks, and the other gives its newest chunk from memory without looking at the archive. It is let go again within a second.

**Ten times the disks.** `benchmarks/small_disks.py --megabytes 96 --ticks 500000` ran four modules of 200,000 Poisson sources at 4.2 Hz, a tenth of `lab`'s spikes, paced, with a replicated archive, on a machine under a load of 40 to 65 on 32 cores.
The two copies were 10.3 times the four disks, none was ever over half full, no tick took over 346 ms to become readable, and `verify` passed. The load made 23% of the ticks late.

Four attempts before it failed, and in none had the archive fallen behind. `lab` itself with 5,000 neurons a module ran at 0.4 times real time on the four cores at hand. With 1,000, unpaced, a module log filled disks of 16 MB.
So it did twice with 40 modules of sources, on 64 and 24 MB, when a node's core was taken from it and the run fell late. So the goal is not shown for `lab` itself.

## Disks that are set back

With all disks set back to a backup, the archive has chunks of the lost future under the same generation. A test showed readers getting them with status 0, once a holder had been emptied.
To refuse a cluster's `resume`, as a local one is refused, would miss an archive that is away just then, and leave the operator only a fork. So every `resume` that takes such a run further is a founding, and two histories
share a folder only if they draw the same 16 bits. A holder also compares the archive's chunk with its own before it tells another to do without.

Recomputing stored a module's whole past on its target, which filled disks that the run had outgrown. It now leaves out each chunk that a replicated archive has with the same items.

## Open

- A holder that restarts, or a substitute, has its twin read each old chunk in the archive before it does without. That finds damage, but takes as long as reading the module's past. Saving does not wait for it.
- Snapshots stay on the nodes if the archive is not replicated, and those of modules that learn always do: a tail may need their pages.
- While substitutes skip a past, a module's third disk writes each new chunk too, since it goes by the keepers' gaps. A report needs to say how far a holder has written.
- A disk needs room for its module log twice, or it never recovers from a failed write: with 11 MB of log on disks of 20 MB, the chunks left once the archive was back, and nothing was lost, but saving did not go on.
- A late run's module log grows by up to 32,768 ticks, which no forecast counts.
- The input log stays on its members: 15 kB a second for a silent sensor, and 170 kB for the rover's.

## Next

1. Lost pairs, on the third disk.
2. `--keep`. The counting is in place: a dropped chunk is like one in a replicated archive, with a rule for a listing. What is missing is recomputing on request. `restoration.cpp` and a fork's snapshot search both read the record from tick 0.
3. Forks that share. A chunk's salt has the run's id, so a hard link does not read in the fork, and the fork rewrites the input log. Both must change for a time that does not grow with age.

## Whose archive it is

At first `delete` of any copy of a local run's folder removed the archive, and with it the original's record. The manual said so, which mended nothing. A path in the archive would not survive a rename,
so the archive notes the inode of each folder that has started or resumed the run. Where it cannot tell, as after a move to another file system, it stays and `delete` says so.

## A lost archive, two copies of a folder, and a drain

- An empty mount point and a storage whose folder was removed look alike. A marker beside the run's folder would tell them apart, but is one more file of ours in the user's place. The run's folder notes the inode of `DIR` instead.
  If that is the same, `resume` makes the run's folder again. Otherwise it takes the user's word, and a `resume` that was for the record's sake fails until then.
- A local `resume` looked into the archive for another copy's chunks, and so was blind while that was away. It is now a founding, as on a cluster, and the look is gone. Both copies can go on.
- A drained holder goes once both that stay have everything, while the second substitute was spared the past by the first and the other full disk. Nothing is spared while a holder drains.

## Ten times the disks, with `lab`'s wiring

`lab --neurons 2000` logs nine bytes for each that it records, since a block has about 60 bytes a tick of counts and times. It filled disks of 24 MB in 15 s, where the forecast had 113. The forecast now counts those bytes.

So I gave it 10 targets a source and a drive of 7,000 Hz, which makes 3.1 million spikes a second. Unpaced, that still filled 112 MB, with either option, and never recovered. I take the cause to be the retinas: they wait for no module,
may run 32,768 ticks ahead, and their blocks keep the segments of all others. In an unpaced run with over 16 MB of tails, none now goes more than 2,048 ticks past its node's slowest. A late paced run still can.

| `small_disks.py`, one run each | disks, MB | times the disks | the fullest | the longest wait to be readable, s |
|---|---|---|---|---|
| `--archive-replicated`, 660,000 ticks | 80 | 10.3 | 96% | 8.2 |
| `--keep 0.07`, 780,000 ticks | 96 | 10.1 | 68% | 10.9 |

No node failed, and `verify` passed. The machine's load was 50 to 350, which probably made those waits; that was not traced.
