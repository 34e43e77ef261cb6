# Redrawn, stored or queued synapses

## Redrawn against stored

The full `lab` has 9 billion synapses. Both ways are built and both stay, since `fixed_indegree`, `probability` and lists cannot be redrawn by source
this way. They share the table and the adding loop, so the comparison is fair. 200 million synapses, 950 million events a second, one thread, the best
of five runs at 01b52d7:

| | s for each simulated s | start-up, s | memory, MB |
|---|---|---|---|
| redrawn (`fixed_outdegree`) | 0.91 | 0.4 | 21 |
| stored in 2 bytes (`probability`) | 1.27 | 2.8 | 449 |
| stored in 2 bytes (`fixed_indegree`) | 1.22 | 3.9 | 449 |

Sixteen random words cost five AES instructions, which is less than a cache miss. So whatever can be redrawn is, and that includes the drawn weights
of stored synapses. Four threads build the stored ones in 0.9 and 1.4 s.

The generator is ARS-5, for which Random123's `ars.h` reports no known statistical flaw. Its 128-bit counter holds the row, the strip and the index
outright. The price is that processors without wide AES are 20 to 40% slower, and one with no AES at all a hundred times.

`fixed_indegree` could be redrawn through a keyed permutation of each block's (target, input) pairs. That is not built.

## Sparse rows

The first version (378e43e) had a row for every source and delay. A fan-out of 50 with delays of 1 to 255 then took 21 ms for 40,000 events, and its
table was 200 MB. The alternative produces a spike's synapses once and queues each for its delay. Both, in ms for a tick, taking turns in one process:

| synapses | mean tuft | rows | queues |
|---|---|---|---|
| out-degree 100, delays 1–20 | 1.25 | 0.43 | 0.60 |
| out-degree 40, 1–20 | 0.5 | 0.40 | 0.33 |
| out-degree 5, 1–20 | 0.06 | 0.41 | 0.19 |
| out-degree 50, 1–255 | 0.05 | 5.2 | 0.48 |
| out-degree 1,000, 1–255 | 1.0 | 7.1 | 5.2 |
| in-degree 100, 1–20 | 1.25 | 1.12 | 0.70 |
| file, 50 rows a source, 1–20 | 0.6 | 5.2 | 0.72 |

Queues are used below a tuft of 1.5. That loses on the first row and wins on the sixth, and keeps one rule. Out-degree 1,000 with 255 delays is faster
queued but took 2.1 GB, against 0.2, so queues stop at a fan-out of 256. That case is still seven times `region` for each event.

Queues are rebuilt from the remembered spikes on loading. Saving them would have made checkpoints depend on the thread count.

## Building stored synapses

The first builder kept a counter for every tuft, and put each synapse straight in its place. For `fixed_indegree` that is two cache misses a synapse. Now a few
sources are sorted at a time, in cache (9ef86a8). `fixed_indegree` gets there by drawing a source in two steps, its bin and then its place in the bin, so that
nothing but the target has to be remembered between them.

Seconds to start 200 million synapses, three alternating runs on a very busy machine:

| | before | after | after, on 4 threads |
|---|---|---|---|
| `fixed_indegree`, `myelin run` | 3.2 to 4.2 | 1.0 to 1.5 | 0.5 to 0.6 |
| `probability`, `myelin run` | 3.1 to 4.6 | 1.5 to 2.8 | 0.8 to 1.1 |
| `fixed_indegree` with delays 1–20, the engine alone | 12.7 to 13.5 | 1.3 to 1.4 | |
| `all_to_all`, the engine alone | 3.3 to 4.2 | 1.3 to 2.0 | |

With 2 billion on 4 threads, one run each, `fixed_indegree` went from 23.6 to 7.5 and `probability` from 13.0 to 7.1. `probability` still draws its gaps twice.
Following the strip along its ascending targets, instead of dividing, gained nothing that could be measured (2.0 to 2.4 against 1.5 to 2.8), and was not kept.

## Long lists

A file of 10 million rows took 7.2 to 8.9 s and 918 MB through `myelin run`, and 0.8 s in the engine. More than half of the processor time was the kernel's, supplying
pages for copies of the 130 MB setup. The command made three for each node, and sent it again each second while the node was still storing it.

A row is now 8 bytes, sorted by source. The message is encoded once, and its retry waits longer the larger it is. Pieces of the file are parsed on several threads,
and a piece that fails is parsed again in order, to name the right line. That gives 2.3 to 2.6 s and 430 MB. `check` fell from 1.7 to 2.9 s to 0.9, but rose from 159 MB to 230
for the sort. Huge pages for `malloc` changed nothing (2.0 to 2.8 s). 100 million rows, refused before, take 29 s and 3.9 GB, still half of it in the kernel.

A queued list took 6 bytes a synapse, and 8 for each source in each band. Now up to 256 sources share those 8, and in a long list the weight is a float of 19 bits,
which leaves 5 for the wait and keeps the stated 8e-6. Short lists keep 24 bits, so that small models export the weights that were typed. With lognormal weights and
70,000 targets, lists of 10 to 1,000 rows a source take 5.1 to 6.0 bytes. Over 32 delays, or with fewer rows for each source and strip, it is more. Every node also
keeps the model's 8 bytes a row, because it must be able to build any module and to pass the setup on.

## Sparse rows again

Once a tiny tuft took no inner loop, rows beat queues more often. And only stored targets need strips of at most 65,536. In ns for each event, with
the neurons' time, in the fastest quarter of the turns:

| out-degree, delays | before (3e38cc3) | queues | rows, strips of 50,000 | widened until a tuft has 1.5 | one strip |
|---|---|---|---|---|---|
| 100, 1–20 | 5.9 | 5.4 | 3.5 | 2.9 | 2.8 |
| 40, 1–20 | 8.5 | 7.9 | 8.3 | 6.8 | 6.8 |
| 10, 1–20 | 19.3 | 17.7 | 27.5 | 22.0 | 22.2 |
| 100, 1–255 | 8.7 | 8.4 | 27.9 | 18.6 | 18.4 |
| 1,000, 1–100 | 2.4 | | 1.7 | 1.7 | 1.6 |
| 1,000, 1–255 | 4.9 | | 3.1 | 2.5 | 2.4 |

Threads that share a strip each sum all of it, so strips widen no further than to 1.5, and queues take what stays below. With 255 delays, 44% of
the time was then a cache miss in the table for each of 240,000 rows in a tick. Eight bytes of it serve a spike for several ticks, and keeping them
(6fd3571) took that case to 1.76 ns, and 100 delays to 1.41. That step is serial, which was not measured on several threads.
