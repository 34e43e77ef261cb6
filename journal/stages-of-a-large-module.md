# What held `mammal` and `cerebellar` back

## The problem

On 35 ordinary machines `mammal` took 1.35 to 1.41 s a second and `cerebellar` 1.77 to 1.87, with 40% of the threads idle, where `check` said 1.05.
Nearly all late ticks led to the parts of the largest module.

The machine at hand had a load of 15 to 60, so a tick's stages were timed one after another on one thread, and laid out on seven on paper: the opening,
the longest piece of each stage, and the slices in turn. That showed four causes.

## One slice had half of a small zone

A cerebellar zone's Purkinje cells lie in its last band. Their window was never shared, since one of its bundles has queues, and a slice that is a tick behind may still be
at them. Now that is decided anew only in a tick that overlaps no other, of which there is one in 32 at least. A dense window is also shared when its *slice* is too long, and not only itself.

| times as fast on seven, on paper | before | after |
|---|---|---|
| a zone of 214,000 cells | 1.4 to 1.5 | 2.6 |
| of 1.4 million, also with a cache miss counted as 24 events and not 10 | 3.1 to 3.2 | 4.8 |

## Purkinje cells fetched each spike six times

Once for each delay, 39 synapses at a time. Halving the cells gave each part *all* of the whole layer's time. A ring of sums takes all delays at one visit, and is one more kind of queue, so lanes
and loading needed nothing new. It locates its own rows, which removes a stage. Time against the final form, with engines taking turns of 4 ticks in one process:

| | largest zone | `cerebellar` at 1/8 |
|---|---|---|
| no ring | 1.065 | 1.051 |
| a ring, each delay fetching its own lines | 1.033 | 1.025 |
| one burst for the source, and each delay's as well | 1.045 | 1.039 |
| 64 or 512 sources at once, for 256 | 1.008, 1.037 | 1.008, 1.008 |

I had expected twice that gain. It is larger where it counts: half of the Purkinje layer takes 0.88 of the rest of the zone's time, for 1.22, and its path on seven threads 0.57 for 0.95.
A quarter still takes about 0.7 of the whole layer, so more than two such parts are seldom worth their cores.

## Cuts went through loops

Cuts by equal work fall among the granule cells, which form a loop of 2 ms with the Golgi cells. The zone is otherwise feed-forward, and parts that are cut between its layers never wait for
each other. The cutter now tries both. A cortical area has no such place.

## Threads slept between stages

Lone modules on idle machines of 8 cores, unpinned, in ms a tick: medians of three runs in turn. Each column includes those before it.

| | one thread | seven, before | the changes above | open before the last slices | spin between stages, and wake while opening |
|---|---|---|---|---|---|
| area of 1.5 million | 8.77 | 1.81 | 1.82 | 1.55 | 1.52 |
| largest zone | 5.99 | 2.01 | 1.75 | 1.71 | 1.68 |
| small zone | 0.45 | 0.36 | 0.30 | 0.25 | 0.21 |
| cortical area | 1.23 | 0.33 | 0.31 | 0.29 | 0.25 |
| sleeping area | 2.60 | 0.88 | 0.83 | 0.84 | 0.80 |
| `region` | 0.96 | 0.30 | 0.31 | 0.30 | 0.25 |
| one band | 0.96 | 0.33 | 0.31 | 0.32 | 0.24 |
| 80,000 inputs each | 0.76 | 0.32 | 0.27 | 0.32 | 0.19 |
| delays 1–20 | 1.42 | 0.58 | 0.54 | 0.46 | 0.39 |
| fan-out 100 | 0.28 | 0.23 | 0.23 | 0.22 | 0.21 |

For all modules of `lab` the last two were worse: unpaced 0.94 against 0.88, and 3.9% late against 0.5%, one run each. So they apply only to a module that is most of its node's work.
On the whole brains their gain was within the noise: `mammal` 1.44 to 1.51 against 1.46 and 1.54, `cerebellar` 1.40 to 1.52 against 1.50 and 1.72.

No shape reaches six times. Seven busy threads each take 1.1 to 1.8 times as long for their share as one does alone, and the largest zone keeps only five of them busy.

## The model of time

| | was | is | from |
|---|---|---|---|
| a module on seven threads | 7 times as fast | 6, down to 4.7 for a part or a tick that is all pieces | thread time over wall time: 6.0 to 6.5 for an area, 5.1 for a zone, 3.9 to 4.6 for parts |
| a hop waits for | 0.3 of the node's step | the sender's whole tick, if that is more | every slice of a part sends |
| two parts on one node | side by side | one after the other | the search had found that loophole |
| a batch on a link of reach 3 | 2 | 1, if an end takes 2 cores | `cerebellar` at 0.6 took 1.19, mostly in a loop between two whole zones |
| fewer nodes, for a run that is late in its peaks | if within 5% of the time | and within a quarter of the lateness | `sleep` at 15 cores got 12 nodes and a peak of 1.63 ms |

A price in the cutter for waiting on the latest of several partners was taken back. It left a module of 40 cores whole, and the pace of a placement already has it.

## On a second set, the network's bytes

Ping 1.7 ms, p90 3.0; a region's tick 1.1 ms; two copies and the rover; seconds for a simulated one in runs of 1,500 to 8,200 ticks, with `check`'s figure in brackets.

| | 01a7080 | with all of the above | cut with `--split` |
|---|---|---|---|
| `mammal` | 2.52 | 1.27, 1.31 (1.53), the largest area in 3 | 1.21 (1.26), in 4 and the next in 2 |
| `cerebellar` | 9.57 | 1.60, 1.61 (1.00), the largest zone in 4 | 1.53 (1.00) |
| `sleep` | 5.20 | 3.12 (3.41) | |
| `cerebellar` at 0.6 | | 1.05 (feasible) | |
| `cerebellar` at 0.4, `mammal` at 0.3, `sleep` at 0.1 | | 1.2%, 0.55% and no ticks late (all feasible) | |

So four parts were *worse* for `cerebellar` than the two of the first set, and nearly all late ticks led to the granule cells' node. They fire 11,000 spikes a tick, or 12 kB, and it sent those to three parts
and their twins: 350 Mbit/s at that pace, which is about all that such a machine can send. That is an inference, since no run varied the network. I had looked only at threads.

| | was | is |
|---|---|---|
| a node's spikes on the network | free | 25 ns each for each receiver, as a floor of its step, and half of that in its hops |
| a part's step beside other modules | the longer of its own and its node's load | its own and theirs together. At 0.6 its node had a load of 0.7, and fell behind |
| one more part that adds little work | must gain a tenth | 4%. The floor had been above what `mammal` reached with `--split` |

By the model `cerebellar` now gets two parts and 1.3. Hearing such a link from one copy only would halve its bytes, and allow four parts and perhaps 1.1. It would also make a failure stall both sides, and is not built.

## Not built

- **Summing what is known before the last frame comes.** About half of an area part's tick could be done early, which by the model takes `mammal` from 1.25 to 1.1: still not real time, for a second pass over all sums.
- **Pieces of two ticks at once.** A stage still waits for its slowest piece. Finer pieces shorten that wait, and their gain alone was not measured.

## The first start

Choosing subrows in vector code, counting degrees in bytes, and taking the gaps of `probability` as whole numbers took the largest area's build from 6.6 to 5.0 s of user time, and a zone's from 3.7 to 3.0.
The kernel's first touch of the memory takes another 2 s. A miniature that must be followed for 8 s is now 2.8 times smaller: `sleep`'s trial takes 27 s of user time for 46, and its events differ by 0.2%.

## A regression that this brought

A slice counted as too long beside the tick over *all* of the node's threads. So a region that was a thirteenth of its node, in two slices, shared every window, and the full `lab` on one machine took 3.36 s a second
against 0.1.0's 2.64. It is now measured against the threads that the module can count on. In turn on a loaded machine, 500 ticks took 22 and 24 core-seconds, against 34 and 40 before, and 26 and 27 without any of this page's changes.
