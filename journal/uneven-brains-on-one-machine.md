# Uneven brains on one machine

## The problem

At `--scale 0.125`, unpaced, the three brains were to take 0.7 of the time of 0.2.0. They took [0.96 to 1.14](engine-redrawn-probability.md#whole-runs).

I had expected idle threads, or the largest module's path. But on an idle Zen 3, `mammal` and `cerebellar` keep 22 to 23 of 32 hyperthreads busy, and `sleep` 19. So it is processor time, and that is spread out.
Of `mammal`'s, adding weights is 28%, filling batches 11%, cells and their noise 14%, and the work for each of 2,500 projections 11%. The rest is frames, waking threads and saving.
The adding loop has 8 instructions for an event and takes about 1.7 cycles of a core, so there is little to gain in it.

## What gained

| Change | By itself |
|---|---|
| [Permuting modulo a prime](engine-redrawn-probability.md#the-second-permutation-modulo-a-prime) | a third to three fifths off that loop |
| Cells go by cache lines, and mark their spikes in a bitmap that is listed afterwards. The test for rounding at the rheobase is a rare branch | With AVX2, `IF_curr_exp` took 564 µs for 734 and calm EIF cells 2,304 for 2,589, in one run. In later runs on a busier machine the first was level with 0.2.0 |
| Threads keep their modules | A small area's tick took 62 to 79 µs on the thread that had the last one, and 85 to 99 on another. See the table |
| One departure in three ticks | see the table |

Variants of a2902364, which has the first two, on an idle Zen 3 of 32 cores: 2,300 ticks with `--nodes 6 --threads 4 --copies 1 --pace off`. Cells have the seconds for a simulated one in three runs, and then the median of the cores.
The host withheld 18 to 56 core-seconds in each minute, so the cores say more than the times.

| | `mammal` | `cerebellar` | `sleep` |
|---|---|---|---|
| 0.2.0 | 0.60, 0.61, 0.70; 13.8 | 0.61, 0.57, 0.67; 13.1 | 1.07, 1.07, 1.08; 19.7 |
| a2902364 | 0.56, 0.55, 0.57; 12.4 | 0.50, 0.51, 0.51; 10.9 | 0.92, 0.98, 0.92; 17.1 |
| three more runs of it | 0.58, 0.68, 0.52; 13.0 | 0.65, 0.49, 0.49; 11.0 | 1.04, 0.91, 0.90; 16.7 |
| **one departure** | 0.55, 0.53, 0.55; 11.9 | 0.46, 0.48, 0.49; 9.9 | 0.87, 0.94, 0.96; 16.5 |
| three | 0.77, 0.60, 0.54; 12.8 | 0.52, 0.59, 0.49; 11.1 | 0.97, 0.92, 0.94; 17.8 |
| **a thread's own modules and slices first** | 0.58, 0.56, 0.54; 12.1 | 0.53, 0.48, 0.47; 10.0 | 0.91, 0.89, 0.90; 16.7 |
| larger modules whole, and all ticks in hand as one task | 0.60, 0.55, 0.63; 12.8 | 0.49, 0.51, 0.61; 10.5 | 1.07, 1.01, 0.99; 17.9 |
| always spin for 0.2 ms before sleeping | 0.54, 0.68, 0.57; 13.2 | 0.49, 0.61, 0.51; 11.7 | 0.96, 1.02, 0.94; 19.8 |
| other threads kept off the compute cores | 0.60, 0.56, 0.51; 12.9 | 0.52, 0.50, 0.42; 11.2 | 1.02, 0.96, 0.90; 17.6 |
| the largest module in two parts | 0.54, 0.55, 0.56; 12.0 | 0.51, 0.48, 0.54; 10.2 | 0.86, 0.92, 0.84; 17.2 |

The two in bold were kept. The others were switches in a trial build, and have no commit.

With both, 80e65ec9 took turns with 0.2.0 on another Zen 3. Their gains did not add up. These are wall seconds for the 2,300 ticks:

| | `mammal` | `cerebellar` | `sleep` |
|---|---|---|---|
| 0.2.0 | 1.44, 1.32, 1.24 | 1.44, 1.27, 1.11 | 2.61, 2.46, 2.32 |
| 80e65ec9 | 1.24, 1.21, 1.35 | 1.13, 1.11, 1.19 | 2.14, 2.08, 2.22 |
| ratio of the cores | 0.97 | 0.82 | 0.89 |

With STDP on some of their projections, `mammal` took 1.11 of 0.2.0's cores and `sleep` 0.90, in one run each on an overloaded machine. The engine alone took 0.89 for that `mammal`.

## What did not

The engine alone, with the variants sharing one core of a Zen 5 and AVX2:

| Option | |
|---|---|
| Batches of 512 to 2,048, so that the passes over them stay in the first cache; and not waiting for the next one's stored targets | level, or up to 5% slower |
| No decoding past the end of a short batch | level |
| No fetching of cold sums before adding to them | 2 to 4% slower |
| Fetching 9 lines of each projection's description for 17 | a sixth off opening a tick, and nothing off the whole |
| Keeping the spike code's bitmap in a register | level |

## Wrong guesses

- That several ticks in a row would be much cheaper. They are 5 to 10% so. It is the same core that counts.
- That this machine could time whole runs. Other programs held single threads for 4 ms, and then all nodes stood still.

## Target

| Target | Figure | Two designs |
|---|---|---|
| 0.7 of the time of 0.2.0 | **missed**: 0.94 (`mammal`), 0.89 (`cerebellar`) and 0.87 (`sleep`) | one departure: 0.91, 0.79, 0.88. Threads that keep their modules: 0.93, 0.79, 0.84 |
