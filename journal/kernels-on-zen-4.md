# The kernels on Zen 4, and volleys

## The problem

Most ordinary machines are Zen 4 with a busy sibling. There `region`'s tick took 1.58 ms, a burst left `lab` 900 ms late, and `lab --plastic`, `mammal` and `cerebellar` took 1.25 to 2.1 s a second.
On a Zen 5 nearly all variants tie, since it only waits for its stores. So the question for separate machines was what bounds each loop on Zen 4. Three machines of 8 cores answered it.
The loops are on the branch `tried-zen4-loops`. Unless a row says otherwise, variants took turns on one core, and a figure is the median of their ratios.

## Static synapses are near their floor

In ns for an event, on seven threads that ran the same variant together, as the range of the three machines' medians. A cycle is 0.31 ns.

| | |
|---|---|
| a bare add of 16 bits to one of 12,512 sums; to one of 2,048 | 0.62 to 0.75; 0.62 to 0.70 |
| a bare add to whole words | 0.57 to 0.71 |
| drawing and decoding with no adds | 0.41 to 0.44 |
| **the streamed loop** | **0.89 to 0.98** |
| the same onto 2,048 sums; with a queue of 512 | 0.86 to 0.94; 0.88 to 1.01 |
| the same with adds to whole words; to sums of 32 bits | 0.92 to 1.01; 0.96 to 1.06 |
| strips of half a band, in four forms | 0.95 to 1.12 |
| three rounds of AES for five | 0.87 to 1.02 |
| that, and no weights at all | 0.82 to 0.94 |

So an event takes **2.9 cycles where its bare add takes 2.0 to 2.4**, and on a free Zen 5 1.2 for 1.07. No way of drawing can gain over a tenth while each event has its own add, and numerics 4 keeps its draws.
Every way that we found to let one add serve several events gives their targets common inputs: a run of neighbours, a mask within a window, pairs at a few distances, or blocks joined by permutations, which tie in-degrees.
Those change the network's statistics, and were not built.

**Constant weights in short sums lost.** They were built whole, with the same bits, on the branch `tried-constant-short-sums`. A tick took 1.02 to 1.30 of the time on Zen 4 (median 1.08), and on Zen 5 0.99, or 1.07 with AVX2.
A constant's add to 32 bits needs no load of a weight, which seems to be worth more than the smaller sums.

## Bursts

A burst's events cost the same, so only fewer of them can help. In `region`'s, the cells swing with a period of 4.5 ms, and the driven ones fire in volleys of 70 to 85% of them. Events over its first 100 ms, by count:

| | of the driven cells | of all |
|---|---|---|
| **all sources' input, kept, less that of the silent ones** | 0.72 | 0.86 |
| the difference from the likest of the last 24 ticks | 0.56 | 0.79 |

The other cells gain under 1% either way. The second would write and read every projection's sums in every tick, and keep 24 of each, so the first was built.
A second route takes a bundle's volleys, with the silent sources as its rows, so looking up, hedging and restoring needed no change. Those rows are summed first, negated, and the totals added.

- A total costs as much as a volley of all sources, so the first volley goes the usual way. Totals are made by the thread that first needs one.
- They take at most 64 bytes for each cell, and go to the densest bundles first. `check` does not count them until its trial has had two volleys.
- One thread takes a strip's volley, so a bundle with fewer strips than threads has none.

A tick of the burst takes 0.90 of its time on Zen 4 (0.82 to 0.96 on 21 cores), and 0.86 on Zen 5, or 0.84 with AVX2. A usual tick takes 1.00 to 1.01.
A burst in which under 60% of every projection's sources fire together gains nothing.

By arithmetic, `lab` then still misses 500 ms on 36 machines. Some of them lead two of the 40 modules, and 2 × 100 ticks × 25 ms on seven threads are 710 ms.

## Learning waits for memory

A loop with a tick's memory traffic and **no arithmetic**, on seven threads with a strip each, in ns for a visit:

| | |
|---|---|
| weights in cache: records and sums; the sum inside its record | 1.6 to 2.3; 1.3 to 1.9 |
| weights and targets alone: row by row; strip by strip; side by side | 1.75 to 2.1; 1.8 to 2.0; 1.4 to 1.7 |
| **all of it, as the engine has it** | **4.2 to 5.1** |
| with targets beside their weights; and the sum inside its record too | 3.5 to 4.5; 2.8 to 3.7 |
| the engine's learning pieces, on the same machines | 5.5 to 7.5 |

So a visit takes about 20 cycles where its traffic takes 14 to 16. Both changes of layout together might take a fifth off. They change the pages of learnt weights and give each thread its own records, and were not built.

What was built keeps every bit:

| | gain by itself |
|---|---|
| Two more stages in the loop. g++ had also copied a mask through the stack, whose reload waited for its store | a tick on one thread takes 0.93 on Zen 4, and 1.00 with AVX2 |
| Synapses are asked for 1,024 ahead, and again 320 ahead | the pieces of seven threads take 0.91 in 8 strips, and 0.98 in 4. With AVX2 one thread takes 1.03, so that asks once |
| Threads that share a pass also read their strip's records in order first | 0.92 to 1.02, with a median of 0.98 |
| Records are fetched six vectors ahead, not two; 128 rows in a call, not 64 | 0.97; 0.98 for 256 |
| g++ had dropped the prefetches of leftover synapses, since a function with only those "has no effect" | 3.8% of a profile on Zen 5 became 2.0%. Within the noise on Zen 4 |

The first row includes the last. The three between were switched every four ticks within real runs of a learning and a static region.

| Did not gain | |
|---|---|
| no prefetch of records | 0.96 of the time with it on a quiet Zen 5, but up to 1.17 on Zen 4 |
| no burst for subrows' first lines | 1.15 to 1.47 |
| weights fetched past the caches | 1.00 to 1.13 |
| a piece for each strip | 0.87 to 0.99 of the thread time, but ticks up to 1.4 times as long |
| strips of one band, on one thread of Zen 5 | 1.44 |

## The uneven brains

On seven threads of a Zen 4 machine, alone, `mammal`'s largest association area takes 0.44 ms and 2.7 of thread time, and the largest cerebellar zone 1.1 and 5.1.
Of the zone's computing a quarter is its cells, whose 40 MB of state pass through in every tick, and a third its lognormal synapses. Its threads are idle for a fifth of the time.
On a free Zen 5 a lognormal event is decoded and added in 0.39 ns, into sums that are in the second-level cache, where the bare add takes 0.33 to 0.5. So that kernel was left as it is.

## Against 0.3.0

`engine_bench` on one thread of a Zen 3 with AVX2, three times in turn, in seconds for a simulated second. Its siblings came and went, which moved whole runs by half, mostly against 0.3.0.
So the two programs also took turns of 10 to 20 ticks on one core, three times, and that ratio is the one to trust. **All three goals are missed.**

| | 0.3.0 | now | ratio | in short turns | goal |
|---|---|---|---|---|---|
| `region` | 1.49 (1.39 to 1.50) | 1.01 (0.94 to 1.34) | 0.68 | 0.87 (0.85 to 0.88) | 0.65 |
| its burst | 30.2 (29.9 to 31.5) | 16.5 (15.1 to 23.1) | 0.55 | 0.75 (0.70 to 0.83) | 0.65 |
| `region --plastic` | 4.37 (4.37 to 4.74) | 4.08 (3.73 to 4.62) | 0.93 | 0.97 (0.95 to 1.03) | 0.7 |
| `mammal`'s largest association area | 3.85 (2.98 to 4.03) | 2.97 (2.55 to 3.60) | 0.77 | 0.93 (0.93 to 0.94) | |
| the largest cerebellar zone | 3.97 (3.94 to 4.14) | 4.03 (3.18 to 4.49) | 1.02 | 0.95 (0.94 to 0.96) | |

The last two gained from cells that add their own sums and from the cheaper drive, and from nothing on this page.

## Wrong guesses

- That two siblings' sums of 25 KB push each other out of Zen 4's first-level cache of 32 KB, and that this is the bound. Sums of 4 KB gain 4%.
- That threads' learning is slow because neighbouring strips share lines. Strip by strip, the bare traffic takes as long.
- That an instruction with a fifth of a loop's samples costs a fifth of its time. Without the reload above, Zen 5 gained 3%.
