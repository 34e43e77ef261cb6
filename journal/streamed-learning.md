# What stands between learning and its floor

## The problem

`region --plastic` was to take 0.7 of the time of 0.3.0, since `lab --plastic` took 1.39 s a second. **That was missed: it takes 0.93 on one thread, and 0.95 on seven.**
The prototypes, the traced build and the layout that was dropped are on the branch `learning-prototypes`.

## Where the time goes

Inside a node, with 50,000 neurons on two threads of an Ice Lake, the kernel's loops had half of the compute threads' samples. Hashing, copying and encrypting pages were each under 0.5% of all samples.
At full size a page takes 0.16 ms of the tick path in every 32 ticks. So saving is not the cost.

A tick on seven threads, as medians of 1,000 ticks, in µs. The Zen 4 figures are medians of ten shared machines.

| | opening | pieces | their thread time | slices | their thread time | tick |
|---|---|---|---|---|---|---|
| Zen 3 | 16 | 513 | 3,140 | 156 | 895 | 710 |
| Zen 4 | 22 | 804 | 4,864 | 201 | 1,098 | 1,064 |

Threads are busy for 80% of it. Their time is a third more than one thread's 3.05 ms. Eight threads with all their data in the first-level cache still took 1.85 times an eighth of one's time, so some share a core.

## The roofline

A tick has 545,000 events and 685,000 visits, and moves 6.8 MB of weights and targets. A prototype with that traffic had its memory taken away step by step.
These are ms for a tick on one thread, as medians of three runs on an idle Zen 3 and of the ten Zen 4 machines, and cycles for a visit on Zen 3 at an assumed 3.25 GHz.

| | Zen 3 | cycles | Zen 4 |
|---|---|---|---|
| four loops over blocks, as in 0.3.0 | 2.23 | 10.6 | 2.20 |
| **one streamed loop** | 2.09 | 9.9 | 1.84 |
| with the weights in cache | 1.67 | 7.9 | 1.55 |
| and the targets' records in the first level | 1.43 | 6.8 | 1.37 |
| and the sums too | 1.36 | 6.5 | 1.26 |
| and two spikes of a target in place of four | 1.23 | 5.8 | 0.99 |

The rest of a tick is 0.9 ms: static synapses, cells, planning and leftovers. So the goal leaves the kernel 1.3 ms, **which it would just take if no memory access ever missed.**
A visit is about 19 instructions, at three a cycle. It also moves two lines between the first and second caches, and on Zen 3 the two times add up, however they are woven.

## Designs

Prototypes on Zen 3, over the four loops. The last column has eight threads, each with a strip.

| Design | One thread | Eight |
|---|---|---|
| **one loop, in which each stage has another vector** | 0.93 | 0.92 |
| a target's sum inside its record, in a table that a thread builds for each tick | 1.00; 0.93 in one loop | no gain |
| separate loops for rows without pairs, and for those that only settle | 0.99 | 0.98 |
| the last block's adds inside the loop that rounds | 1.00 | no gain |
| whole subrows fetched in bursts; no bursts; no fetching along a subrow | 1.35; 1.33; 1.35 | 1.2; 1.08; 1.3 |
| fetching twice as far ahead, a subrow's last lines too, or into the second level | within 3% of the first row | no gain, or up to 1.3 |
| synapses strip by strip, so that threads share no line | 1.02 | 0.83 |

In the engine, for a tick on seven threads. Zen 3 has medians of six runs, or of three for the first row. Zen 4 has the median of the ten machines' ratios, with two runs each.

| | Zen 3 | Zen 4 |
|---|---|---|
| **the streamed loop** | 0.96, within the noise | 0.89 |
| and strip by strip | 0.98 | 0.92 |
| and **slices that stay with their pieces' owners** | 0.92 | 0.83 (0.74 to 0.99) |
| that, but row by row | 0.90 | |
| strips of one band, or of three | | 1.10, 0.90 |
| two pieces for each thread; as many as 32 | 1.13; 0.98 | |

The layout was built whole, with pages that kept their order. It took 3 to 5% off the pieces' thread time and nothing off the tick, so it was dropped.
On one thread of Zen 3 the streamed loop alone gained nothing (3.28 against 3.16), and with strips of 4, 4, 4 and 4 bands in place of 5, 5, 5 and 1 it took 3.07. No bit changed.

Real runs of `benchmarks/learning_rules.py --rules multiplicative`, three in turn on an idle Zen 3, in seconds for a simulated second:

| Threads | 0.3.0 | now | ratio |
|---|---|---|---|
| 1 | 3.36 (3.14 to 3.38) | 3.11 (2.93 to 3.18) | 0.93 |
| 7 | 0.77 (0.77 to 0.87) | 0.74 (0.73 to 0.76) | 0.95 |

## Other shapes

`benchmarks/engine/rule_survey.py` times every rule on six shapes. The worst was the sparse one, with 100 synapses over 20 delays onto 100,000 cells, at six to ten times a dense event.
Each row had two subrows of 2.5 synapses, and each of those its own misses and vector. Such strips are now joined past 65,536 targets, for a third byte in each synapse. Drawn Tsodyks parameters were not prefetched at all.
In ns for an event on Zen 3, as medians of three, with six runs side by side:

| | before | after |
|---|---|---|
| multiplicative | 42 | 34 |
| additive | 50 | 40 |
| `teacher` | 70 | 57 |
| drawn `tsodyks`, with the prefetch | 195 | 74 |
| an own triplet rule, whose strips were left as they were | 76 | 72, within the noise |

`check` took a dense projection with drawn Tsodyks parameters to need 200 cores, where it needs 1.6. Its resources had never been written, so the timed ticks were the first to touch 336 MB, as a run's first ticks would.
Those, eligibilities and own rules' variables are now written while they are built, and `check` says 2.0. Four other models of the survey were within 0.9 to 1.6 of the engine's time, and a small one with slow sources at 3.2.

## Wrong guesses

- That integer adds hide behind vector work once both are in one loop.
- That one line for a record and its sum would halve the traffic. The record's line then has to be written back.
- That the prototype's threads showed the engine's false sharing. They went through the same rows at the same time, and the engine's do not.

## What comes next

1. Let each thread have exactly one strip. Seven threads on eight strips make 14 arrays of sums, and each needs two strips' records. That takes rows sorted by target, so that a strip can end inside a band.
2. The pieces end 70 µs after their mean, and the slices 30. Static delivery needs nothing from learning, and could fill that time.
3. A stalled piece cannot be hedged, since it writes its weights in place. On bad machines that may matter more than all of the above.
4. Sparse rows still cost eight times a dense event. Vectors that hold several rows would need each row's terms by lane.
5. Targets at 40 Hz under exponents of 0.5 cost 18 ns for a pair, in `exp` and `log` of doubles.
