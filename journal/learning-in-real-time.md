# Learning in real time

## The problem

After [every rule had a vector path](every-rule-in-vectors.md), multiplicative STDP was hardly faster than in 0.2.0, additive STDP and `dopamine` missed their aims,
and `lab --plastic` took 2.7 s a second on a noisy set of 35 machines. There a learning tick took 1.6 ms on seven threads.

## Method

On the shared Zen 5, limited to AVX2, two processes of one binary differed by up to 10% for as long as they lived, probably by where their memory lay.
So variants of the kernel were shared libraries, which took turns tick by tick on one engine. Four such runs agreed within 1 to 2%.
Variants of the threading took turns block by block in one run of `lab --plastic` on 35 separate machines.

## The multiplicative kernel

Eight synapses took about 240 instructions, and now take about 200 with their prefetches. A profile by instruction showed two waits: for records, and for chains of 70 cycles.

| Design | Over the kernel before |
|---|---|
| a subrow's short vector first, so that the next overwrites it and no load or store needs a mask | 0.98 |
| that in one loop, each of whose turns does four stages for four vectors | 0.96; with records prefetched 0.92 (separate processes) |
| **that in short loops, with the next block's records prefetched during the arithmetic** | 0.89 |
| with the rule's second half in a loop of its own | 0.90 |
| with the sums prefetched too | 0.91 |
| with the adds of one block inside the next one's first loop | 0.89 |
| without the burst that asks for each subrow's first lines, or with bursts of two subrows | 0.97, 0.97 |
| with weights fetched past the caches; twice as far ahead; half as far | 0.89; 0.90; 1.0 |
| short stretches apart, so that they skip two codes; bursts of 256 subrows | 0.88; 0.88. Not kept |

Under numerics 3, soft bounds also drop a source's trace at its first settling, which spares 3% of the visits. A sixth of the inputs then have no pairs to look for.
Leftovers go through their lists in a plain loop. With both, one thread takes 0.82 of the time of 0.2.0, and 0.79 with that day's faster cells.

## Additive STDP and dopamine

Both took a target's spikes in rounds, since a clip may follow each pair. But a stretch's additive pairs have one sign, so one clip does for all. Under `dopamine` each pair adds its own integral,
unless the weight meets a bound and turns back; such synapses are left to the rounds. So each spike names an entry in a table, and three entries are summed without a branch. It is still double precision.

| Over the rounds, with 50,000 neurons | additive | `dopamine` |
|---|---|---|
| in the one long loop | 0.87 | 0.62 |
| **in short loops** | 0.70 | 0.49 |
| targets at 30 to 100 Hz, one list after another; a word at a time | 1.63; 1.35 | 0.73; 0.55 |
| **those a vector at a time** | 0.65 | 0.28 |
| weights that begin at a bound | 0.84 | 0.86 |
| one or two synapses in a row | 0.61 | 0.65 |

## Seven threads

A quiet tick of 739 µs had 37 of opening, 451 of pieces, 154 of slices and 82 of closing. Closing brought the targets' records up to date. The slices now do that, and closing takes 3.

These are medians over 18 copies on separate Zen 5 machines, in µs, as the mean of two halves of them:

| | median tick | mean tick |
|---|---|---|
| four equal pieces for each thread | 787 | 890 |
| five that taper (3bdb22fb) | 810 | 927 |
| those, with delivery opened beside the pieces | 802 | 898 |
| that, without reading a strip's records first | 785 | 884 |
| that with the reading, and threads that spin for 3 ms and not 0.2 | 759 | 1,028 |

I kept equal pieces, with the third and fourth change. Tapered pieces were stolen 12 times a tick and not 7, and each theft costs new sums. Spinning starves the node's other threads.
The best machines take 0.63 ms. Sixteen slices on seven threads are three rounds, and a stall of any thread holds up all.

Where three learning modules of 60,000 neurons shared a node, each had one strip in ten pieces, so every thread fetched all records. With four strips in one piece each, learning's thread time fell by 7 to 19%.

A fixed range of targets for each thread was not built. Cores with a busy sibling were 1.5 times as slow, and the slowest would set the pace.

## Wrong guesses

- That a pipelined loop would hide the records' misses. A load that misses holds up retirement wherever its value is used; only a prefetch does not.
- That shorter last pieces would let threads end together.
- That spinning longer would save the time of waking.

## Targets

Ratios are of medians of real runs of 80e65ec9, in turn with 0.2.0 on a quiet Zen 3. [The manual](../docs/guide/learning.md#speed) has the times. The other three rules ran there at a quarter of the size only.
The Zen 5's ratios are of the engine alone, and did not carry over: 0.2.0's scalar loop is much slower on the busy machine.

| Target | Figure | Designs, for a miss |
|---|---|---|
| multiplicative, one thread: 0.75 | 0.74, with rounds of 0.67 to 0.80 | |
| seven threads: 0.55 | **0.60** | equal pieces 787 µs, tapered ones 810 |
| additive: 0.10 | **0.13**; 0.06 on the Zen 5 | rounds 0.15, sums 0.13 |
| `dopamine`: 0.12 | **0.13**; 0.07 on the Zen 5 | rounds 0.19, sums 0.13 |
| `teacher`: 0.4 | 0.39 | |
| `lab --plastic`: at most 1% late for a minute | **1.01 s a second over 8 s, with 93% late, by at most 134 ms** | on an earlier, noisy set: two copies 2.70, `auto` 4.49 |

That run had 39 Zen 5 machines, and no run of 0.2.0 beside it. A learning tick took 0.55 to 0.8 ms on most. The module that was blamed most shared both its machines with a static one, and those had 13 and 24% stolen.
The planner does not yet count what such a neighbour adds to a tick that has stages, unless the module is in parts.
