# Narrow bands on many threads

## The problem

After [rounds and buckets](rounds-and-buckets.md), the microcircuit took 0.45 to 0.75 s a second on 32 virtual cores, and the multi-area model 15.7. The goals are 0.15 and 8.
A profile gave putting and drawing subrows three times as long as the adds. A trace of the crew showed that meetings were the smaller part: a round's serial work is about 3 µs of 60.

## The roofline

The quiet machine is a Zen 3, whose 32 hyperthreads do the work of about 20. On a free core an event's decoding and add take 0.6 ns, and a cell's step with its sums and noise about 0.75.
That alone is 1.15 core-seconds for the microcircuit, or 0.06 on that machine, and 70 for the multi-area model, or 3.5. All the rest is finding synapses, and waiting.

## Options for short subrows

With 28 bands, a spike has about 140 synapses in each, spread over 20 or more delays.

| Design | Judged |
|---|---|
| push each subrow into its step's bucket, as before | 3.45 s a second on one thread, with 16 bands |
| **transpose the sizes of 16 spikes, and draw a vector for each subrow that is due, in passes** | 2.20 with 16 bands, and 2.68 with 28. That includes the cheaper noise below |
| draw a spike's words at once, and copy them to buckets | on paper: 280 MB of words under way in the multi-area model |
| a ring of sums for each delay | on paper: 15 MB of scattered adds, against 8 MB of second-level caches |

For one loop to draw for all projections, their keys must be in registers. So banded bundles share all round keys but the first, which is mixed into each spike's counter.

## What each change gained

| Change | By itself |
|---|---|
| Poisson counts from half a word, with a second stage for what 16 bits cannot decide | from 0.6 of the adds' time to 0.4, in profiles |
| 28 bands in place of 16 | on 32 cores 0.54 and 0.56 became 0.44 and 0.36. On 4 threads 0.65 became 0.77 |
| A helper may wait for a quarter of the time that it has worked | multi-area: waking helpers and other serial work fell from 520 µs a round to 100. A fixed 2 ms gave the microcircuit 0.36 and 0.29 for 0.44 and 0.36 |
| Each band's state lies apart | 0.35, 0.33 and 0.37 became 0.27, 0.28 and 0.32 |
| Sparse bundles' delays are worked out, and looked up only when too close to call | their tables' misses were half of putting words in buckets, and the whole fell by about a quarter, in profiles |
| A wide band's indices are fetched in one burst | a thread's work in a round was 1,842 µs without, and 1,738 and 1,794 with |
| Subrows' sizes are Poisson counts, topped up one synapse at a time | building the multi-area model took 22 to 31 s for 62, on 4 busy cores |
| The trial shares the only module's bands | with the row above, 44 s became about 22 |

Counting finished shares by seat was not timed alone. The price of it all is memory: the microcircuit takes 155 MB for 90, `region` at 0.1 ms 120 for 24, and the multi-area model 9.6 GB.
On one busy thread `region` at 0.1 ms took 3.7 and 3.9 for 4.6, and Brunel's network, which has one delay, 0.49 and 0.43 for 0.45.

## What failed

- **Narrower bands for the multi-area model,** so that sums fit the first-level cache: 13.8 at 16,384 slots, 15.2 at 8,192 and 16.5 at 5,500. The adds gained a tenth, and the look-ups nearly doubled.
- **Taking a thread's bands backwards in every second round,** to find the last in cache: 2,122 µs a round against 1,936.
- Tables for subrows from 0.2 synapses on: 19.6 against 15.2 to 16.4. Prefetching the next band in a round's second step, and loading targets singly: within the noise.
- 30 bands: 0.40, since saving then takes a core from the crew.
- Shrinking the ring of tiles whenever it was two thirds empty. The microcircuit oscillates, so that happened all the time.
- Working delays out to speed up building, where the one table is in cache: a fifth slower.

## Wrong guesses

- That our own prefetches took the next band's lines. Without them nothing changed: it was the processor's.
- That tiles would cost a tenth of buckets. Their first version was slower, since each tile's sizes were a miss on a small page.

## The areas on separate machines

On 39 virtual machines of 8 cores, the 32 areas took 11.45 s a second with one computing copy, and delays of at least 1 ms between them. The median node computed a tick in 1.4 ms, and the machines were 17% busy.
With 682 links of 1 ms, every tick waits for the slowest machine and the slowest packet. One machine had 27% of its time stolen and computed in 4.2 ms, and a bare ping took 2.2 ms in the median and 13 at the 99th percentile.
So no faster engine would reach 3 on that set. Frames for parts of a tick would hide the computing, but not the packets, and were not built.

On ten local nodes, one was killed after 320 of 640 ticks. The spikes were the same as without, and the run took 41 s for 30, since its modules were built again and recomputed.

## Where it stands

Seconds for a simulated one, on the quiet machine unless others are named. The old figures of the microcircuit were taken in turn with the new.

| | Goal | Buckets | Tiles |
|---|---|---|---|
| microcircuit, 4 threads | 1 | 1.01, 0.85, 0.87 | **0.71, 0.69, 0.74** |
| microcircuit, 32 cores | 0.15 | 0.62, 0.64, 0.63 | 0.27, 0.28, 0.32 |
| the same in NEST 3.10 | | | 8.3, 8.8, 8.3 |
| multi-area, one module | 8 | 15.7, 15.8 | 13.3, 12.2 |
| its start, with the trial | 60 s | 49, 54 | **about 30** |
| 32 areas on 39 machines | 3 | not run | 11.45 |
| `lab` with a cerebellum at 0.1 ms, on those | keeps pace | not run | 1.00, but 13% of ticks were late, by up to 25 ms, where `lab` had 0.07% |

In the microcircuit the median band now takes 29 µs a round and the slowest 43 to 48. So even bands of equal work would give about 0.18, and 0.15 needs less work as well.
In the multi-area model a round's work takes 1.75 ms and the wait for its last band 0.3. Taking the heaviest bands first was not tried, nor was one loop for sums, noise and cells, which saves a sixth of their instructions.
