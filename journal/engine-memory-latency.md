# Uneven brains wait for memory

## The problem

At a quarter of full size, on one thread of a Zen 5, an event cost 3.1 ns in `cerebellar`, 2.3 in `mammal` and 2.4 in `sleep`, against 0.9 in `lab`.
Shares of a tick in the release, in per cent:

| | copying stored targets | finding rows | adding | folding and neurons |
|---|---|---|---|---|
| `cerebellar` | 33 | 17 | 24 | 15 |
| `mammal` | 10 | 21 | 36 | 15 |
| `sleep` | 10 | 11 | 38 | 26 |

`cerebellar` reads 78,000 stored subrows of 39 synapses in a tick, out of 750 MB. `mammal` has 2,500 routes of about 35 due rows each.

## What the machine gives

Loops that do nothing else, in a virtual machine, on huge pages:

| | ns |
|---|---|
| a dependent load, in 64 MB and in 1 GB | 190 and 330 |
| a scattered place of 1, 3 or 8 lines in 1 GB, prefetched in a tight loop | 10, 12 and 36 |
| a line of neurons' state, folded and then advanced, from main memory | 5 to 7 |
| the same, prefetched 2 KB and 4 KB ahead | 3.7 and 2.9 |
| the first touch of a line | 200 |

So the floor of a tick, on a free core, is the sum of these, in ms. An event is an add of 0.32 ns and five AES rounds of about 0.06.

| | events | stored lines | state | EIF arithmetic, beyond the state's time | floor | release | now |
|---|---|---|---|---|---|---|---|
| `cerebellar` | 2.1 | 1.0 | 1.4 | | 4.5 | 16.1 | 9.5 |
| `mammal` | 2.6 | 0.3 | 1.4 | | 4.3 | 13.6 | 9.4 |
| `sleep` | 2.9 | 0.3 | 1.5 | 0.5 | 5.2 | 14.5 | 10.6 |

The last two columns are the least medians seen, each on a busy machine, and not from one run. A core whose sibling is busy takes about 1.5 times as long
for the events, and sums wider than the first-level cache 1.5 times again.

## What gained

Processes took turns of 5 ticks on one core, and the figures are the median ratio to the release's turn. The load was 60 to 90 on 32 cores, and a
ratio repeats to about 0.04. Each row includes those above it. Between the first two rows, steps were also [rebuilt for threads](engine-threads.md).

| | `cerebellar` | `mammal` | `sleep` | `lab` |
|---|---|---|---|---|
| [Pipelined weights](engine-long-chains.md); a batch's stored lines fetched in one burst, and nothing read past them | 0.71 | 0.85 | 0.90 | |
| Routes fetched level by level; one array for all located rows; state fetched a page ahead | 0.67 | 0.75 to 0.88 | 0.89 to 0.94 | 1.02 |
| A table word kept for all the delays that it covers; a lone thread joins no sums; the EIF step in more loops | 0.66 | 0.86 | 0.88 | 1.03 |
| Sums fetched before the first add | 0.62 | 0.70 to 0.82 | 0.80 | 1.01 |
| 16 routes' tables in one burst; subrows of up to 64 with no inner loop | 0.58 | 0.70 to 0.74 | 0.77 | 1.00 |
| Small arrays on shared huge pages | 0.56 | 0.69 | 0.78 | 0.93 |
| [Short subrows packed](engine-long-chains.md), and real loads in place of prefetches: three runs, on a seed not tuned on | 0.51, 0.55, 0.51 | 0.64, 0.66, 0.64 | 0.65, 0.67, 0.66 | 0.87, 0.80, 0.87 |
| The same with `avx2-vaes`, one run | 0.58 | 0.71 | 0.73 | 0.94 |

A lone `region`, which is in cache, took 1.02, 0.98 and 1.08 in those runs.

Putting all of `malloc` on huge pages gave 0.01 to 0.02 more. It was left, since a vector that grows in a step could then wait for 2 MB to be zeroed.
Fetching a page ahead within a long subrow took `all_to_all` to 0.92 of the release.

## Prefetches are dropped

On a quiet Zen 3, before the last step, the gain was far smaller. Seconds for a simulated second, ten programs side by side, the median and range of six:

| | release | then |
|---|---|---|
| `cerebellar` | 23.3 (20.3 to 25.1) | 18.2 (16.2 to 19.7) |
| `mammal` | 19.5 (18.1 to 20.5) | 17.7 (16.8 to 18.5) |
| `sleep` | 35.3 (32.7 to 37.4) | 30.6 (29.0 to 33.9) |
| `lab` | 13.9 (13.0 to 16.7) | 13.3 (12.5 to 15.5) |

There `cerebellar` still spent 21% of its time copying targets that had all been prefetched a batch before. That suggests that the processor drops prefetches when
its queue of misses is full. A load cannot be dropped. On Zen 5, against the build before:

| loads for | `cerebellar` | `mammal` | `sleep` | `lab` |
|---|---|---|---|---|
| the sums | 0.99 | 0.95 | 0.90 | 0.93 |
| the sums and the routes | 0.97 | 0.94 | 0.90 | 0.92 |
| bursts, in place of their prefetches | 1.06 | 1.03 | 0.99 | |
| bursts, after their prefetches | 0.97 | 0.99 | 0.99 | |

The second and the last are built. The last is meant for Zen 3, and costs the survey's `fixed_indegree` 6% on Zen 5. On Zen 3, batches of 2,048, a nearer or no
prefetch of the state, and bursts into the second-level cache had all been within 4%.

The result on a quiet Zen 3 is still far from that on Zen 5. Five programs side by side, the median and range of three runs in turn, with equal digests:

| | release | now | ratio |
|---|---|---|---|
| `cerebellar` | 18.9 (18.1 to 20.1) | 13.5 (13.3 to 14.9) | 0.71 |
| `mammal` | 17.3 (16.9 to 21.6) | 15.4 (15.1 to 15.6) | 0.89 |
| `sleep` | 28.9 (27.5 to 30.2) | 23.5 (22.7 to 28.4) | 0.81 |
| `lab` | 11.6 (11.4 to 13.8) | 11.8 (11.3 to 13.6) | 1.02 |

Before the loads, the adding loop with its lognormal weights was 33 to 44% of a tick there, and `sleep`'s EIF cells 27%. Both seem bound by 256-bit arithmetic.

## What did not

| option | result |
|---|---|
| One stored line prefetched for every 16 adds | `cerebellar` 0.83 against 0.71. Half of the adding loop's time was on that instruction |
| Bursts into the second-level cache only | 2 to 4% slower |
| Touching each page of a band's state first | nothing |
| Batches of 2,048; decoding 32 events ahead; neurons in slices of 2,048 | 1 to 5% slower |
| No prefetch of the state among the adds | within 1% here. It stays for machines whose cores all wait for memory |
| Several copies of the sums of a few targets | at 222 targets 0.33 ns an add becomes 0.31. Not built |

Not built: producing all of a spike's delays at once into a ring of sums. For the 222 Purkinje cells of a zone that reads 8 adjacent lines in place of 13
scattered ones, and should save about a tenth of `cerebellar`. It would be a third kind of bundle, with state to rebuild after a load.

## Start-up

The degrees of `fixed_total`, a `fixed_indegree` of few strips, and projections of under a million synapses were each drawn on one thread. Seconds for the
module with the most synapses at full size, on 7 threads of the same busy machine, in turns:

| | release | now |
|---|---|---|
| `mammal`, 1,642 million | 4.1, 5.0, 10.9 | 2.3, 4.8, 3.4 |
| `cerebellar`, 483 million | 1.1, 1.6, 1.4 | 0.6, 1.5, 0.8 |
| `sleep`, 452 million | 1.2, 2.7, 1.1 | 0.7, 3.4, 0.6 |

In a virtual machine that has given its memory back, the first touch of it is 30 to 40% of a start on one thread. That also rules out storing weights.

## Wrong guesses

- That prefetches are best spread among the arithmetic. One that misses the TLB seems not to retire until its page is found, so only a tight loop has many under way.
- That a prefetch always fetches.
- That sums are always in cache. Each module has its own, and when 50 take turns they are in main memory.
- That a smaller `usual_subrow` only saves work. With 255 delays it chose the loop for 4 words, whose mispredictions cost about a tenth.
