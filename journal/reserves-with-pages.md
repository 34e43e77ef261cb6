# A third machine that has the pages

## The problem

A tick is saved only with its module's state on two disks. When a holder of a module that learns was lost, readers waited until a substitute had all its pages, 520 MB for a full region.

## Options

| | |
|---|---|
| a third holder that takes every checkpoint | 21 MB/s for each module, half of an ordinary wire. Not built |
| let a stand-in vouch for ticks without the pages | No traffic, and the lost holder's disk would still have them. But the promise, `verify`, `resume` and the simulation's audit all count on two whole states. Not built |
| **a [reserve](reserves.md) with an old checkpoint, and all blocks since** | Blocks are a tenth of the pages that they outdate, and the state at the first tick needs no pages at all |

The reserve asks for newer pages once its checkpoint is 65 s old, or its tail has 128 MB. So a run's first minute has no such traffic, and a timing of one minute does not show its cost.
Both holders trickle them. From one alone a full region's would take 87 s, and the tail would reach 380 MB.

## Measured

Six real nodes on one busy machine, each with a wire of 350 Mbit/s. The module had 130 million plastic synapses whose sources were nearly silent, so that one thread kept time, and a million spikes a second for its blocks.
One holder was frozen. One run each.

| | readers' longest wait, s | latest tick after it, ms | computing copies are back after, s |
|---|---|---|---|
| `--copies 2 --no-reserves`, 41 s in | 24.5 | 96, and 15 in the first 10 s | 39 |
| `--copies 2`, 126 s in, with pages in reserve | under 0.4 | 29, and 1 in the first 10 s | 38 |
| the same 141 s in, once reserves kept their pages for 65 s | under 0.4 | 15, and 7 in the first 10 s | 46, after [a false verdict](bugs/substitute-blamed-for-pages.md) |
| `--copies 1`, so that the other holder only stores, 45 s in | 11.1 | 11,076 | 12 |

On separate machines, `lab --plastic --neurons 60000` lost a holder of two learning modules 17 s in, and readers waited 1.0 s. That run was late before the loss, and stayed so.
On a better set it was on time before a loss at 12 s, and readers waited 0.19 s. Lateness then rose to 325 ms, and was 138 ms at the end, 7 s after the loss.
Most was blamed on a link between machines that the loss had not touched, one pair of which had four learning modules and so four sweeps at once. I did not trace it.
Rarer sweeps on such nodes are untried. Both losses came in the first minute, when a reserve needs no pages.

| Target | Figure |
|---|---|
| readers wait at most 2 s | 0.19 and 1.0 s on separate machines; under 0.4 s with a full region's pages on one, against 24.5 |
| on time again within 3 s | ticks stayed within 7 ms for 10 s on one machine; **missed** on separate ones, with this one design |

## Wrong guesses

- That the simulation would show whether reserves get their pages. Its checkpoints are too small for [the fault](bugs/two-senders-of-a-checkpoint.md) that kept a real one from getting any.
  The first real run looked right all the same, since that reserve still had every block since the first tick.
- That a full region has 260 MB of pages. That was with 16-bit weights.
