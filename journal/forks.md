# Forks

## The problem

Trials that share a warm-up had to repeat it. `resume` extends only the one run, a copied folder keeps its id and cannot go back in time, and `replay`
takes no live input. The fork had to be an ordinary run afterwards: readable whole, replayable, repaired by the archive, and independent of its parent.

## Options

Only the last was built, so the others were compared by what they would touch.

| option | why not, or why |
|---|---|
| a reference to the parent for the earlier ticks | costs nothing to make, but dies with the parent, and every reader, `verify` and `delete` must follow it |
| a run whose first tick is the fork's | first ticks are multiples of 4,096, the earlier record would be missing, and a replay would need the state as an input |
| hard links to the parent's chunks | a chunk is salted with its run's id, and a cluster's fork may have other homes |
| one run that replays up to the tick, and then goes live | always recomputes, and the sealer would change its mode in mid-run |
| **write the disks of a run that has saved those ticks, and open it** | nodes already recover from such disks. I thought that they need know nothing of forks, [wrongly](forks-that-lose-nothing.md) |

The command writes chunks, a tail for each module and a seeded input log, before any node has the setup. The saved mark is the start of the block that
holds the tick, since the rest of that block depends on the new seed and samples. Samples are sealed up to the tick itself. Every snapshot is compared with
the record's digest first, so a copy that was never confirmed cannot begin a fork.

A tick without a snapshot could have put all the inherited samples in the log and let the nodes catch up. The members would then hold every one in memory.
A scratch replay keeps that bounded, for the price of a second start.

## What a snapshot is

My first plan was a checkpoint at the tick. But a holder needs its base 256 ticks under the saved mark, to serve the spikes that are under way.
So a snapshot is a checkpoint that much earlier, with the blocks since: the same thing as a tail, and the end of a run needs no other code.
The leader ends a `Save` at each snapshot, so that its totals need no dividing.

## Times

Wall seconds for 100 more ticks, on a busy 32-core machine with three local nodes (`benchmarks/experiments.py forks`). Each is one run.

| model | the parent | from a snapshot | from the end | 4 s after a snapshot | a resume |
|---|---|---|---|---|---|
| 2 × 1,024 neurons, 20 s | 0.32 | 0.34 | 0.39 | 0.75 | 0.32 |
| 2 × 16,384 | 1.04 | 0.46 | 0.50 | 1.03 | 0.43 |
| 2 × 164,025 | 8.74 | 0.98 | 1.12 | 4.30 | 1.02 |
| `lab --neurons 5000`, 9 s | 7.10 | 1.26 | 1.33 | | 0.71 |

The worst gap was the end of a run: 1.94 and 1.96 s in the last two rows, with up to 4,352 ticks to recompute. An unpaced run now makes one more checkpoint
for its end. A paced one does not, since all modules would copy their state in one tick. A fork's seed was also part of the key under which a trial's costs are
remembered, which would have given every fork a trial of its own.

I expected a tick 14,000 before the end to need recomputing. In a quick unpaced run the module log's old segments are often still there, and serve as snapshots.
