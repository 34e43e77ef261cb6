# Cheaper bands

## The problem

After [crews that balance](crews-that-balance.md), the multi-area model took 0.95 of 12b0619e's time, where the goal is 0.65, and the microcircuit 0.215 s a second for a goal of 0.135.

## The roofline

The multi-area model has 280 bands of 14,752 cells. From its tables and NEST's rates, one band has this in a step:

| | projections | look-ups | synapses | spikes under way |
|---|---|---|---|---|
| within its area, as subrows | 11 | 53 | 21,500 | 1,800 |
| from other areas, as subrows | 3 | 7 | 760 | 560 |
| queued one by one | 48 | 130 | 590 | |

With AVX2 an event takes 6.5 instructions to decode and add and 2.3 to draw, and a cell 6.6 with its noise. That is 320,000 a step, or 25 µs of a Zen 3 core at four a cycle. The machine's 32 threads do the work of about 20 such cores,
so the floor is **3.5 s a second**. The state is 12 bytes a cell, read and written in every round: 500 GB a second of simulated time, or about 6 s at the 80 GB/s that such a share of a machine may get. That rate is a guess.

A profile gave finding, queuing and tiling a third of the time, mostly for the 6% of events that come from other areas. Counting cache lines showed why. Every round began a new tile in each ring, so a ring of long delays,
which gets three spikes a round, had 75 tiles that were four fifths empty. A band read about 3,000 lines of tiles in a round, nearly as many as of state.

## What was built

| Change | By itself |
|---|---|
| **A tile stays open** for 16 steps, and **the history is cut** once at all projections' sources | in profiles of a fifth of the model, finding and listing went from 0.95 of the adds' time to 0.66. Timed together |
| **No remainder under a strong drive** | cells from 0.76 of the adds' time to 0.57 |
| those three on 32 cores of a Zen 3, three runs in turn | multi-area 9.3 (8.5 to 9.6) to 7.6 (7.5 to 8.0); microcircuit 0.182 (0.174 to 0.209) to 0.169 (0.167 to 0.191) |
| Not prefetching the remainders either | multi-area 0.96 to 0.97 |
| Subrows are listed across the ring's end, and a generator prepares only what it will use | drawing from 1.24 of the adds' time to 1.04 in a narrow band of two populations; 0.65 to 0.61 in a wide band |
| Queued spikes without a synapse are dropped before anything is drawn | nothing that a profile shows |
| The state is fetched 384 bytes ahead, not a page | multi-area 0.98. A sparse module on Zen 5 lost 3 to 5%, so it is so only in a round's later steps, which was not timed alone |
| Cells add sums of 32 bits at 1 ms too, with the same bits | on one Zen 5 core, with all else since 12b0619e: cerebellar zone 0.89 of 12b0619e's time, striatum 0.89, 1.5 million cells 0.86 |
| Poisson sources share a test among four vectors, and stimuli without a window need no search | not timed alone |
| Own cells' commonest runs of instructions are joined, with the same bits, and doubles are fetched a tile ahead | `GLIF` 0.82 with AVX2 and 0.88 with AVX-512; `E-GLIF` 0.96 |

Numerics 4 keeps Kahan's remainder of `v`, since a cell stalls where a step changes it by under half a rounding. That array was a quarter of the state's traffic. Within 32 mV of rest a step rounds off at most 1e-6 mV,
so under a drive of 0.01 mV a step, even the worst bias is 0.01% of the drive. The rule goes by the step, so a fork that ends a stimulus has its parent's bits until then. My first version went by the population.
A cell's bits then depended on whether its neighbours were driven, which a test of scattered groups caught.

Own cells still take their sums in a pass of their own. It is 6% of `region` as equations and under 2% of the library's cells, and an interpreter that read the sums would still have to convert and clear them.

## What failed

The branch `tried-steps-variants` switches these between ticks of one run, so all meet the same neighbours. Times against none of them, in three runs on 32 cores of a Zen 3:

| | microcircuit, 28 threads | multi-area, 31 |
|---|---|---|
| **Summing two steps ahead**, which doubles the slack between threads | 1.01, 1.00, 1.01 | 1.01, 1.01, 1.01 |
| no summing ahead | 1.08, 1.10, 1.10 | 1.02, 1.02, 1.02 |
| fetching the sums before the adds | 1.02 | 1.01 to 1.03 |
| batches of 512 words | 1.02 to 1.04 | 1.01 to 1.02 |
| no prefetch of the tiles' counters | 1.00 | 1.01 to 1.02 |
| no prefetch of the state among the adds | 0.99 to 1.02 | 0.99 to 1.01 |
| that prefetch past the last-level cache; more of it while drawing | | 0.99 to 1.01; 1.01 to 1.02 |
| noise and cells in blocks of 2,048 | | 0.99 to 1.01 |

On paper only: a whole area for a tick at a time, which needs rollbacks for the 0.3% of events that cross between areas within 1 ms; one array for both signs of input, which could not be split when a time constant is set;
two steps of the cells in one loop, whose four arrays of sums would leave the second-level cache.

## Against 12b0619e

Real runs of 740f7ebf took turns with it on a Zen 3 whose host kept the cores waiting for 38 to 112 core-seconds in each turn, so they settle neither goal. Repeat them on a quiet host.

| s a second | 12b0619e | now |
|---|---|---|
| microcircuit, 28 threads, six runs | 1.32 (1.11 to 1.54) | 1.28 (0.81 to 1.67) |
| multi-area, its first 640 ms on 31 threads | 23.9, 22.3, 21.3 | 14.4, 22.9, 11.8 |
| core-seconds of waiting in those turns | 109, 112, 90 | 74, 107, 38 |

Of eight whole runs of the survey there, six took 0.89 to 1.01 of the time. 83,000 cells on three threads took 1.14 (1.13 to 1.17), and 5,300 at 0.1 ms on two 1.43 (1.00 to 1.45). Neither has been explained.

## Models that are slower than in 12b0619e

`benchmarks/engine/compare_builds.py --together --turns 1` on a busy Zen 5 with `avx2-vaes`. The median of 101 models was 0.99, before the last changes above. After those, these were still over 1.05:

| | Time | Why |
|---|---|---|
| `GLIF`, `E-GLIF` | about 1.6 and 2.7 | double precision, which [mended wrong results](numerics-4.md) |
| at fine steps: `Izhikevich`, EIF and NMDA cells, and others without a strong drive | 1.06 to 1.18 | their remainders, likewise |
| modules of 90 and of 1,100 cells | 1.13 and 1.08 | about 0.15 µs more in a tick, spread over hedging and fused sums |

## What stands between

**The microcircuit's meetings are hidden already.** More slack gains nothing, so the slowest band's thread never waits, and a design without a leader could not help either. A round takes as long as that band.
A band of two populations costs 1.26 times one of a single population, and three threads in four share a core. Bands that end where populations do would gain perhaps a fifth. Every table and checkpoint assumes equal bands, so that was not built.

**The multi-area model** reacts to no prefetch, only to fewer bytes and instructions. In a profile with AVX2, adding takes 26% of the work, cells and noise 23%, drawing 16%, and looking up, queuing and tiling 32%.
Most of that last share is cache misses, in tables and buckets that no cache can hold.

## Wrong guesses

- That latency was the multi-area model's limit.
- That vector code would speed up uniform delays. Scalar code hides behind the buckets' misses, and the compiler's vectors made such a model 1.4 times slower.
- That the best of a few runs says something on a busy machine. It gave ratios from 0.7 to 1.5 for unchanged code. Both programs at once on one core mostly repeat to a few percent.
