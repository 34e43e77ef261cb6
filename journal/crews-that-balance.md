# Crews that balance

## The problem

The microcircuit took 0.28 s a second on 28 threads, where its work shared evenly is 0.09. The goal was 0.135, and the guess was that the threads' meetings take the rest.

## The trace

On 32 virtual cores of a Zen 3, in µs for a round of two steps, from time stamps around each band:

| | `engine_bench` | a real run |
|---|---|---|
| a band's work, on one idle core | 18 | |
| the mean band among 28 threads | 27 | 28 |
| the band that is slowest on average | 37 | 43 |
| each round's slowest | 42 | 49 |
| telling the helpers, and hearing of the last | 2 | 3 |
| gathering spikes between rounds, and a fifth of the tick's serial work | 3 | 3 |

A cache line takes 130 to 380 ns between two of those cores. A meeting needs about four in a row, so its floor is about 1 µs. **Meetings are a tenth of a round, and imbalance over a third.**

- About three threads in four ran 1.4 times slower than the others, presumably on cores that the host had paired. The mean band alone is then 0.135.
- Seven bands hold parts of two or three populations. They look each spike up twice, for subrows of half the size, and take up to 1.6 times as long.

## Options

| | |
|---|---|
| **A roster** learns each band's cost and each core's speed, and exchanges bands | built |
| **Summing ahead:** after its round, a thread sums what earlier spikes bring to the next step, while the others finish and the leader gathers | built |
| Every thread reads all others' spikes itself | on paper: saves 2 to 3 µs, which summing ahead hides |
| No rounds: a band takes step `s` once all have done `s - 2` | on paper: twice the slack, but tiles are half as full |
| Bands that end where populations do | not built: the largest would be 1.07 times the mean, but stored strips would lie across slices, and it is another sample |

## What each change gained

`engine_bench examples/microcircuit.toml` with a crew, in s a second. The variants took turns in one program on a quiet host: medians and ranges of 12 runs on 28 threads, and of 6 on 14.

| | 28 threads | 14 |
|---|---|---|
| neither | 0.254 (0.235 to 0.276) | 0.381 (0.328 to 0.401) |
| summing ahead | 0.241 (0.216 to 0.255) | 0.363 (0.342 to 0.396) |
| the roster | 0.227 (0.204 to 0.249) | 0.317 (0.310 to 0.337) |
| both | **0.215** (0.188 to 0.245) | **0.307** (0.290 to 0.324) |

The changes to the kernels keep the bits, and together gained nothing that one thread shows: 2.55 (2.51 to 2.76) against 12b0619e's 2.93 (2.43 to 3.06), with equal fastest ticks.
Since 12b0619e, though, fine steps have a fourth array of state. In shares of one thread's profile:

| | before | after |
|---|---|---|
| cells add the sums and the noise in their own loop | 21.3 | 22.3 |
| four vectors of AES abreast, for subrows and for noise | 13.3 and 4.7 | 11.4 and 4.4 |
| queued synapses of many arrivals go through each stage together | 5.0 | 4.1 |
| no prefetch of narrow bands' tiles | 11.8 | 13.3 |

Long-lived tiles now have rings of their own, which was not timed alone.

## Against 12b0619e

Real runs in turn met a host that kept the cores waiting for up to 58 core-seconds in a turn of 36 s, so they settle nothing:

| | 12b0619e | now | goal |
|---|---|---|---|
| microcircuit, 28 threads, six runs | 0.40 (0.28 to 0.92) | 0.45 (0.26 to 0.82) | 0.135 |
| 7 threads, three runs | 0.56 (0.47 to 0.59) | 0.53 (0.44 to 0.55) | |
| multi-area as one module, its first 640 ms on 31 threads, three runs | 13.3 (12.5 to 15.3) | 12.6 (11.9 to 15.6) | 0.65 of the time |

Both goals are missed. In those runs the microcircuit took 0.24 to 0.37 without summing ahead, and 0.24 to 0.68 without the roster. They came later in each turn, so it is open whether summing ahead costs on a host that steals.

In the multi-area model, adding takes 25% of the work, cells and noise 24%, finding spikes and their table entries 16%, drawing subrows 17% and queued synapses 10%. It moves about 170 MB in a round, by count, which may be the memory's limit.

## Wrong guesses

- That the meetings were the loss.
- That one pass in place of four makes cells cheaper. On one Zen 3 thread the longer chain costs what the passes did. It saves traffic, but that was not timed alone on many threads.
- That `region` gains little from seven threads. `engine_bench` shared its ticks through a pool whose threads sleep between loops: 0.90 on one thread, 0.48 with that pool, and 0.22 with a crew.

## Next

[Cheaper bands](cheaper-bands.md) took these up.

1. Repeat the real runs on a quiet host, and under steal with and without summing ahead.
2. The mean band must get cheaper, whatever the threads do. Try coarse weights at fine steps, counters of 4 bytes in the tiles (fetching them is over a third of listing subrows), and narrow bands' prefetch again.
3. Bands that end where populations do, or fewer bands that are cut there.
4. Not begun: cells that take sums of 32 bits at steps of 1 ms (4% of `mammal` and 8% of `cerebellar` are that pass), own cells likewise, and constant weights in short sums. A third of both brains is decoding and adding lognormal weights.
