# Redrawing `probability`

## The problem

A third of the events of `mammal`, and over half of those of `cerebellar`, went through stored `probability` synapses: 4 GB each at full size, and over half of the start.
Replacing each such projection by a `fixed_total` took a fifth off a tick, so that was the hope. But `fixed_total` draws with replacement, and here no pair may come twice,
not even with two delays, and `weight_seed` must change no pair.

## Options

| | | |
|---|---|---|
| Geometric gaps, summed in vectors | exact, but about 20 instructions for 16 events, and a pair's delay cannot be known without drawing the whole row | not built |
| Draw with replacement, and store which of a few salts gives no repeat | free at delivery. The chance of no repeat is exp(−kp/2) for k synapses, which suits only the very largest areas | not built |
| Draw a Poisson number with replacement, and store a bit that masks each repeat | exact, but it keeps a cache miss for each subrow, draws everything at the start, and draws 2.6 times too many at p = 0.9 | not built |
| **The first k places of a permutation, with k binomial** | any p and any delays, and the start draws only k. Strips are padded to a power of two, which wastes 1.44 on average | built |

## The permutation

| | |
|---|---|
| Six keyed multiplications of the place, with xorshifts | Three or four left clear structure, above all in targets half a strip apart. Six still repeated 3 runs of gaps in the test at full size. 24 instructions for 32 places |
| A shared, shuffled deck, read from a keyed cut, and two multiplications | Targets 128 apart in a strip of 256 shared a source 2.7% too often |
| The same with one factor used three times | Those 8 apart did 2.6% too seldom |
| **The same with three factors, and at least 1,024 places** | Passes all tests. 17 instructions |

A deck for each prime width would be exactly independent in pairs, and need almost no padding. But a brain has hundreds of widths, and reading their decks is as much traffic as the stored targets were.

The remaining flaw was measured over every distance between two targets, on 20,000 to 400,000 sources. With 256 places the worst was 2.3% off, which is why under 512 targets stay stored.
With 1,024 places one distance, 512, was 0.6% off at p = 0.2. Nothing showed there at p = 0.03, or with 2,048 places. Each pair's own chance is exact, since the last addend is uniform.

## What it gained

Old and new shared one core of an overloaded Zen 5, and their samples were counted. That repeats to about 3%. Each is one run.

| engine alone, all modules | start, s on four threads | MB |
|---|---|---|
| `mammal`, full size | 36.7 to 16.6 | 4,368 to 701 |
| `cerebellar`, full size | 25.0 to 4.6 | 4,034 to 420 |

**It did not gain the fifth.** Permuting costs about 0.2 ns an event, and fetching a stored target about 0.3 in a long subrow. Ticks, against the stored ones:

| | AVX-512 | AVX2 |
|---|---|---|
| 400 targets of 200,000, one delay | 0.82, 0.86 | 1.05, 1.13 |
| 1,000 targets, three delays | 0.89, 0.95 | 1.11, 1.21 |
| the same, with strips only as wide as for other rules | 1.13 to 1.23 | 1.37 to 1.69 |
| `mammal`, `cerebellar`, `sleep` at 1/8, with all changes of this page and [the next](engine-few-cells.md) | 0.98 to 1.04, 0.92, 0.95 | 0.85, 0.98, 0.91 |

Spreading keys by plain loads took 22% off the filling loop. Neither four chains abreast nor packing in a loop of its own gained anything: on a shared core, the number of instructions counts and not their latency.

## Whole runs

On an idle machine of 32 cores with AVX2, at `--scale 0.125`, for 2,300 ticks with `--nodes 6 --threads 4 --copies 1 --pace off`. Wall seconds of three runs in turn. The goal was 0.7, and is **missed**.

| | 7f0c310 | 9cb6652 | ratio of medians | with the largest module in two | first start, s |
|---|---|---|---|---|---|
| `mammal` | 1.50, 1.39, 1.55 | 1.35, 1.44, 1.46 | 0.96 | 1.31, 1.44, 1.38 | 3.4 to 2.0 |
| `cerebellar` | 1.33, 1.29, 1.50 | 1.51, 1.51, 1.51 | **1.14** | 1.42, 1.69, 1.44 | 2.8 to 1.5 |
| `sleep` | 2.38, 2.49, 2.66 | 2.28, 2.45, 2.45 | 0.98 | 2.13, 2.39, 2.30 | 7.0 to 4.7 |

The largest zone's 573 Purkinje cells had been cut into two strips, each padded to 1,024 places. Groups of up to 2,048 now stay in one. That took 3.5% off the whole engine's time with AVX2, in one run,
and that zone is about a fifth of it. The whole run was not timed again.

## The second permutation: modulo a prime

With AVX2, permuting was 8% of a whole run of `mammal`. Dropping the padding took about 25 of its 42 instructions for 16 places, and there were 1.44 places for each synapse.

I had rejected a prime since a deck as long as each strip would be too much to fetch. But a deck needs only as many cards as a source has synapses, which is mostly under 256. Adding a term and multiplying by a factor
modulo a prime makes any two cards an exactly uniform pair, and Montgomery's product does that in seven instructions of 16 bits. The padding is the gap to the next prime, so it is taken out of a whole batch afterwards.

| Option | |
|---|---|
| One short deck for all primes | On paper, three evenly spaced targets would share a source up to seven times too often. Not built |
| The width itself as the modulus, with no padding | On paper, targets half a strip apart might never share one. Not built |
| A deck for each prime, and a keyed flip of bits | The test at full size found one repeated run of gaps |
| **The same, with a keyed step before the flip** | Passes, and so does a new test of triples. 21 instructions |
| Padding to at least 257 | A narrow strip at a band's edge was mostly padding, and dropping it took 6% of `cerebellar`. It is now 61 |

Microseconds a tick with AVX2, at 1/8. The builds shared one core of a busy Zen 5, one run each, before the keyed step was added.

| | Filling, before | after | All, with [the cells' loops](uneven-brains-on-one-machine.md), before | after |
|---|---|---|---|---|
| `mammal` | 837 | 566 | 8,788 | 8,112 |
| `sleep` | 1,086 | 451 | 12,176 | 11,165 |

Two fifths of what was left in `mammal` was waiting for the deck, which is now fetched first. Drawing a subrow's targets and words in one loop then took a full-size zone's filling from 540 to 428.
Strips of half or twice the width, or undivided ones for Purkinje cells, were all within 2%.

## Also tried, from the profile

| | |
|---|---|
| Lognormal weights in 16-bit multiplications, 17 instructions for 25 | Nothing with AVX-512. Its share of the gain with AVX2 was not measured alone. Kept |
| No resumption after a spike for refractory EIF cells, and no branch on who fired | 0.57 of the substeps' time, or 4% of `sleep`. [An earlier try](engine-wide-windows.md) had found nothing. Kept, with the same bits |
| The adding loop without its check for carries; with single loads for pairs | In a loop of its own, 1 to 7% faster; up to 16% slower. With no weight to draw at all it takes 0.30 ns where it now takes 0.35, so little is left there |

What remains of `mammal` at 1/8 is spread out: adding 33%, finding rows and other work for each projection 19%, cells and their noise 18%, and filling batches 15%.

## Wrong guesses

- That vector arithmetic is nearly free beside a cache miss. The misses came in bursts already.
- That the time of `fixed_total` was within reach. It gets its target from the weight's word for four instructions.
