# Head starts: a move fetches only its state

## The problem

With [guests](guests.md), what was left of the late ticks in the full `lab` were spells of under half a second in which both twins' machines were bad. A move took 1.4 s at the median, and one in eight was called off.
The nodes' logs of the third long run on 36 ordinary machines, read by `benchmarks/move_phases.py`, showed why:

| copies in the move | moves | ms until all are on time | MB fetched | MB of state |
|---|---|---|---|---|
| 1 | 5 | 361 | 4.3 | 2.4 |
| 2 | 14 | 1,072 | 15.2 | 4.8 |
| 3 | 64 | 1,338 | 25.6 | 7.2 |
| 4 | 18 | 1,591 | 33.1 | 9.6 |

So moves ran at 19 to 21 MB/s, near the pace of a connection, and fetched three and a half times their state. I had expected a bad machine to be a slow sender, and it is not.
The chunk's earlier blocks doubled the bytes. While they came, the later modules' states grew old, so those asked for second and third ones, which aged the rest further.

**The floor** is the state on the wire: 12 bytes a neuron at 25 MB/s are 96 ms for a module, or 77 packed. Add 20 ms for the first checkpoint and about 50 for the last module to catch up.
That is 0.30 s for three modules, and 0.38 s for four. Building takes 0.4 to 0.7 core-seconds a module, beside the transfer.

## Options

Only the first four were built. The others' figures are counts.

| | gain | |
|---|---|---|
| **Compute from the checkpoint, and never fetch the earlier blocks** | 2.7 MB a module, on average | The guest counts for saving only from the next chunk. So the third disk or the last guest stores for 2 s longer, which takes about as many bytes, but evenly and not from the bad machine |
| **One state after another** | each is 0.1 s old when it comes, and not 0.3 to 1 s | and so no second one is needed |
| **Pack the floats' top bytes** | a fifth of every large state on the wire | The other three bytes are noise. A library's entropy coder would gain 2 points more, for a new dependency |
| **Make the checkpoint at the next block's end** | 32 ms | Its memory used to be ordered only then, for the block after |
| Fetch the earlier blocks after the guest is on time | the same time until on time, and simpler | 9 MB at full pace through the guest's tunnel, just when it is needed. The controller also takes that tunnel's threads for lost time |
| Half of the states from the twin | 0.12 to 0.15 s | Sending at full pace takes two thirds of a tunnel. The twin is then the module's only good machine, so a move would bring about what it is meant to prevent |
| The third disk's own checkpoint | no transfer | It is 2 s old on average, and a node that is half full needs as long to recompute that |
| Build all modules ahead on spares | up to 0.15 s where building is slower than the wire | 2.6 GB and 20 core-seconds on each idle machine, which is 2% of the run's cores |
| Send only the potentials, and get the currents by replaying 90 ticks with known spikes | two thirds of the state | The currents forget their start bit for bit. But it holds only for some cells, and needs a second way to step them |

## What the design turned on

- **The head start is a tail of its own, beside the log's.** Letting the logged tail begin within a chunk would have touched recovery, chunks and readers. This way no disk ever has such a tail, and the argument that no tick is lost stands as it was.
- **It replaces only a log that has never had a block.** A holder that has vouched for ticks takes the old path, so the head start adds no place that deletes.
- **Its ticks count as finished from its first block.** Lateness is the least of the copies' reports, and a guest used to be left out until its tail counted, 256 ticks later.
- **It lacks the spikes from before its checkpoint.** So it takes over only once the saved mark is its longest reach further. If the others fail before that, saving stands still, it fetches a whole tail, and its runner starts again from that.
- **It must be a source.** At first the leader named only holders that count. A guest that had taken over could then not give the next guest a state, and the test that every move takes under a second failed.
- **Taking over is no longer urgent.** The frames of a third copy count as soon as they are first. So a guest can show 96 ticks on time before the old node stops, and the modules of a short loop can stop together.

## Measured

`benchmarks/moves.py --regions 3 --nodes 4 --threads 7 --seconds 25 --gap 900` on 32 cores of Zen 3, three times in turn. The new side has the first three changes of the table. Each figure is one run's median, in ms until all copies are on time:

| copies | before | head starts | of that: built; state here | taken over |
|---|---|---|---|---|
| 1 | 333, 269, 319 | 228, 193, 195 | 108 to 121; 120 to 135 | 351, 325, 326 |
| 2 | 597, 976 | 355, 320, 351 | 162 to 195; 221 to 226 | 490, 426, 463 |
| 3 | 726, 1,054 | none was drawn | | |

A run had only 9 to 14 moves, and many went to a node that had the module's tail already. No tick was late on either side. The slowest move took 1,183 ms before, and 504 now.
A tick was readable at p99 after 41 to 46 ms before, and 59 to 64 now, probably since a disk that only stores is needed while a head start lasts.

On 36 ordinary machines the first three changes ran only on sets that could not keep pace, and were up to 2.2 s behind. Building took 180 ms there and the states 358, at the median of 19 moves.
One or two copies were mostly taken over after 0.15 to 0.8 s, but three after 0.9 to 3.2 s, and 6 of 27 moves were called off. So where a run has no time to spare, catching up is the limit, and no longer the wire.
A guest then had to be no later than a node that also ran flat out. It may now trail by half a block, which has not been measured. Nor have the earlier checkpoint and the rarer syncs, but for a count of syncs in the simulation.

## What the bytes are

All 36 machines together sent 234 MB/s in that third run, and 205 in a run with `--stay`. The shares are counted from the runs' spikes, packets and placements, and frames are what is left.

| | MB/s | |
|---|---|---|
| frames, reports and the input log | 90 | 240 packets a ms. The 5.1 million link spikes, which go four times, are about a third of it |
| blocks for one disk of each module that only stores | 49 | 1.05 MB/s of a module's own spikes at 9.9 bits each, where their entropy is 9.3; and 0.18 of intake |
| checkpoints for those | 23 | 19 when packed |
| the reader of everything | 42 | |
| a second such disk, for the 11 modules with both copies away | 20 | |
| moves | 8 | now about 2 |

They wrote 365 MB/s: 1.8 for each of 3.3 logs of a module, 1.05 for each of its two records, and the moves' checkpoints. Packing and head starts take about 5% off what is sent, and nothing that I found takes much more:

- A third disk without the module's own spikes would save 42 MB/s, but a saved tick's spikes must be on two disks, and not merely be computable.
- A checkpoint in every second chunk would save 12, and double what has to be recomputed when both computing machines are lost.
- A better code for spikes would save 6% of the blocks, and change every digest.

What a storing node spends is mostly not by the byte. One with five modules took 1.1 cores, 0.45 of them for its disk, since it synced each source's blocks as they came.
Such blocks now wait for the node's next write, or for 48 ms. If the saved mark has not passed them after 24 ms they are written at once, so a slow holder costs readers about 21 ms more than it did.

## What is open

1. No move has been timed at full size in a run that keeps pace. That comes first: `benchmarks/move_phases.py` on the nodes' logs, and readers' lag at p99.9, which head starts and rarer syncs both raise. Building is the next limit where cores are slow. It is mostly `subrows` and `deal_out`, and takes all of a node's cores while the states come.
2. A module that learns has no cheap move and no third disk. Its state is hundreds of MB, and its pages are made faster than they trickle. One with synapse lists gets a head start, but first copies and builds its lists.
3. A keeper that stores could take its blocks from the other keeper while both copies are away. That would take 20 MB/s off the machines that compute.
4. `--mode late --seed 0` failed once on the way, with a module log that a guest kept after the run's end, and passes since other changes shifted it. The guest had been 16,000 ticks ahead of the saved mark, which `Audit::check_pruned` allows for only while a node is a holder.
