# Delivering synapses a block at a time

## The problem

`region` has 950,000 synaptic events in a tick, and each is an add at a random address. A loop that does nothing else cost, in ns for each add:

| targets | 4,096 | 12,512 | 25,000 | 50,000 | 200,000 |
|---|---|---|---|---|---|
| | 0.33 | 0.37 | 0.44 | 0.50 | 0.64 |

With a constant weight, and so one load less, it was no faster. We take the floor to be one store in each cycle, and that is 0.31 ms of a tick.
The hard-wired baseline, which scatters over the whole region, takes 0.9 to 1.1 ms here.

To add into a small array, and to give threads their own targets, one must be able to produce just the synapses of a source that land in one
block. `fixed_outdegree` must still have exactly K, with a multinomial's variance.

## The design

At start-up each source's K synapses are dealt out among (delay, block) pairs, by K independent draws, and only the counts are kept: 9 MB and
0.3 s for `region`. At delivery the targets within a tuft are drawn uniformly. Spikes are remembered and not input, so the sums are scratch
space and a neuron's state is 12 bytes.

Options rejected on paper, not built: splitting K by binomials at each spike (as much work as the delivery), drawing unblocked and partitioning
with compress instructions (about a cycle for each event, more than the gain), and equal counts in every block (not a random graph).

## How it was measured

The machine was shared, with a load of 20 to 90 on 32 virtual cores, and the same binary took from 0.7 to 2.2 ms. Means of separate runs said
nothing. So each variant was built as a shared library, and all, with the baseline, took turns of 16 ticks in one process. The figures are ratios
to the baseline in the same turns.

## Block width

By changing `kWidestBlock` at ce219e6. The last column is no blocking at all.

| neurons in a block | 12,512 | 25,008 | 50,000 | 200,000 |
|---|---|---|---|---|
| fastest quarter of the samples | 0.685 | 0.709 | 0.731 | 0.811 |
| slowest quarter | 0.785 | 0.785 | 0.776 | 0.894 |

Earlier, 6,256 gave 0.86 against 0.76 for 12,512: a tuft of 10 synapses costs as much to find as one of 20. 12,512 won, and lets 16 threads share
a region. Sparse bundles widen their strips until a tuft has 16 synapses; at a fan-out of 300 that is 13% faster than leaving them at one block.

Blocking gains less than the first table promises, because finding 41,000 tufts in a tick takes a fifth of the time.

## Steps from the first version (378e43e, about 1.2 of the baseline)

| change | ratio after it |
|---|---|
| Weights from byte look-ups ([weights](engine-weights.md)); one loop that decodes 64 events ahead of its adds; targets and weights loaded in pairs | 0.76 |
| Table entries gathered once for seven strips, since a cache line for each row and strip pushed the sums out | 0.72 |
| Batches of 8,192 and not 2,048; no call in the inner loop | 0.67, and 0.75 in the slowest quarter |

Fetching the neurons' state during the adds gives 1% on one region, and 12% on the full `lab`, whose state is in main memory.

Tried without gain: advancing neurons in tiles of 2,048, a small ring for decoded targets, and a masked shuffle for the targets.

## Threads

The median step on four threads was 0.227, 0.265 and 0.274 ms in three runs, against 0.72 on one: at best 3.2 times as fast. The serial part is 5 µs.
On a busy machine a core could be 2.8 times slower
than its neighbour, and the step waited for it. Letting a finished task take over others' blocks (ce219e6; dfc9293 has fixed shares) changed the
median step in six pairs of runs from 606, 599, 628, 415, 465 and 481 µs to 455, 404, 384, 414, 318 and 301.

The same holds less in a burst, where every thread gathered the table entries of all 55,000 due rows. That was 6% of one thread's time, and did
not shrink with more of them. From 8,192 rows on, the tasks now gather them together first (eeb08eb). On Zen 3 a burst's tick on six threads went
from 5.24 ms (4.80 to 5.65) to 4.32 (4.28 to 4.45), and on three from 8.6 to 8.3. On four, the runs' spread hid any change.

## Wrong guesses

- That the vector work would hide behind the adds, whatever it was. The first weight formula was one chain of 70 cycles, and cost about as much as they did.
- That 0.5 of the baseline was near. The adds alone are 0.35 of it, and the neurons 0.13.
