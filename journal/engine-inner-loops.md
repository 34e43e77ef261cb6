# The inner loops of delivery, on a busy core

## The problem

Cluster machines are hyperthreads, on which `region` took up to twice as long as on a free core. The adding loop was 62% of a tick, drawing the
tufts' words 16%, and looking tufts up 6%.

Variants ran as separate processes on one core of a Zen 5, taking turns of 10 ticks, on 8 cores at once. The turns were sorted by their total time.
"Free" is the median of the fastest quarter and "busy" that of the slowest. The ratios repeat to about 2%.

## What limits it

A loop of scattered adds alone costs 0.30 ns each, as does one of stores alone: a store in each cycle. A tick also stores the words, targets and
weights, about 5 cache lines for 16 events. On a busy core every such loop took 1.4 to 2 times as long, whatever its instructions.

## What gained

Times against those at 3e38cc3.

| step | free | busy | AVX2, free | AVX2, busy |
|---|---|---|---|---|
| Normal weights from [integer factors](engine-weights.md), and a ring of 128 decoded events | 0.99 | 0.98 | 1.00 | 0.96 |
| No `const` on the local decoder; a carry is noted in the loop | 0.91 | 0.91 | 0.93 | 0.90 |
| Tufts of up to 32 with no inner loop; table entries for 16 strips gathered at once | 0.90 | 0.92 | 0.93 | 0.92 |
| A loop of prefetches before that gather (e7864db) | 0.87 | 0.84 | | |
| Noise drawn 1,024 words ahead; no prefetch once the state is fetched; one load of each word (50a2120) | 0.85 | 0.83 | 0.86 | 0.86 |

g++ 12 keeps a `const` local struct in memory ("store to a read-only decl" in its dump of scalar replacement), and reloaded the loop's constants and
pointers in every round. A burst took 0.84 to 0.86 of its time after the fourth step, and 3% less after the fifth: 0.49 ns for an event on a free core.
On an idle Zen 3, `myelin run` went from 1.23 (1.22 to 1.31) to 1.10 (1.03 to 1.35).

Lognormal weights gained nothing until they were decoded in two steps, 32 events apart, which gave 8%.

## What did not

| option | result |
|---|---|
| Targets of 16 bits, four to a load (59a0abf) | 10% faster in a loop of its own. In the engine, 4% slower when free and equal when busy |
| No check for carries, which a bound on the in-degree would allow | 1%; with 16-bit targets 1 to 3%. Not worth a second set of loops |
| Blocks of 6,256 or 25,008 | 10% and 3 to 6% slower |
| Batches of 1,024, 2,048, 4,096, 16,384 | 6%, 3%, 1% slower; 1% faster. A batch costs about 45 ns |
| Decoding 32 or 64 events at a time | 1 to 6% slower than 16 |
| Drawing the next tufts inside the adding loop (a prototype only) | 3% faster when free, 9% with AVX2, and nothing when busy |
| Four half bytes for a weight, not eight (a prototype only) | 4 to 8% with AVX2, but only 65,536 values and shorter tails |
| Gathers for the Poisson table on AVX2 | 25 to 35% more for a tick that is mostly noise and neurons |

## The full lab on 32 cores

It takes 2.8 where 40 regions at 1.07 on 32 cores promise 1.3. Separate copies of `region`, with no links or saving, took 1.09 each when 8 ran at
once, 1.16 with 16, and 1.69 with 32 (1.88 in another run), as if the cores were hyperthreads. That makes 2.1. The lab uses 83 core-seconds,
2.1 for a module, and its profile is the engine's, with the gather's share doubled. It keeps 29 cores busy. 3 nodes of 10, 11 or 14 threads were
within 2% of each other, and 4 of 8 or 10 and 8 of 5 within 8%.

## Wrong guesses

- That a prototype's gains carry over. Integer weights gave 10% there, and 1% in the engine until its constants stayed in registers.
- That a `memcpy` of a vector is a store. With AVX2 it went through the stack, and cost a tenth of the time from 6fd3571 until it was found.
- That a prefetch of the same line again and again is free. In a burst it cost up to 5%.
