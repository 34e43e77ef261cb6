# What made the largest modules late

## The problem

At full size, the reports put nearly all late ticks of `mammal` and `cerebellar` down to one module's parts. I had taken that for [the loop between them](stages-of-a-large-module.md).
This time a trial build logged every task on every node, on two sets of Zen 5 machines with 8 cores. All runs had seed 1, two copies and the rover, and 2,300 to 5,000 ticks. Each was made once.

The loop was only a part of it. **Most of the rest was fresh memory.** These virtual machines take about 3 ms for each MB that they touch for the first time. Both copies need it in the same tick, so the twin does not help.

| Seen in the trace | Change | Measured afterwards |
|---|---|---|
| A [track regrew](bugs/a-track-copied-all-that-it-kept.md): 134 ms for the granule cells, 12 for half of an area | segments that never move | no such stall in the second set |
| A checkpoint took 55 to 74 ms for the granule cells, and 15 to 38 for other zones. Its memory was asked for one block ahead, and was not ready | it is asked for one block earlier for each MB | not on separate machines |
| Slices took 6 to 12 ms when the first spikes came | building a large module touches the next 8 MB that threads will take for their sums | not on separate machines |
| The first 700 ticks lost 20 to 60 ms. I put that down to the tracks filling, which is an inference | their first segments are touched before the clock starts | not on separate machines |
| Closing a block took 1 to 4 ms in every 32, while all other threads waited | it is encoded beside the next two ticks | Locally the threads wait 12 µs for 1,200. In the second set a condition kept it off by mistake, in all runs with a sensor |
| Five parts of an area took 12.5 ms of thread time, and two 8.6. Their slices had two bands, so every window of four was shared | a part's slices are as wide as the whole module's | locally, three parts take 10.6 cores for 13.0, in two runs each |

Reserves went first to the nodes with the fewest copies, which are those of the heaviest modules. They now go there last. That was not measured.

On the first set's survey, the planner left `sleep`'s largest area whole, at a peak of 47 cores, since parts gained 11% and had to gain 16%. A late run now takes 4%, and a loop's risk is at most 0.07 ms.

## The runs

Seconds for a simulated one. The first set had 35 nodes, whose threads were probably not pinned, and a2902364. The second had 39, and also the new tracks, slices and cuts.
Under load, a bare ping took 2.2 to 3.2 ms in both, with a p90 of 5 to 8.5.

| | `mammal` | `cerebellar` | `sleep` |
|---|---|---|---|
| first set | 1.35, in 2 parts | 1.57, in 2 | 3.05 |
| more parts, by `--split` | 1.44, in 5 | 1.33, in 3 | 2.71 |
| second set: 0.2.0 | 1.19 | 1.20 | |
| second set | **1.00**, in 3 | 1.07 | 2.61 |
| never packed onto fewer nodes, and parts kept apart | 1.10 | 1.03 | |
| that, with more parts | 1.27, in 5 | 1.30, in 3 | |
| one computing copy, on 20 nodes | | | 2.60 |

That `mammal` was late for its first 1,560 ticks, by 42 ms at most, and then for none of 2,440. It caught up at 0.94. With more parts it went onto worse machines, and sent more messages.
Both runs of `cerebellar` in two parts got 26 nodes, so their difference is noise.

In the first set, the policy of spinning changed every 128 ticks. Medians of eight such stretches, in ms a tick:

| | `mammal` | `cerebellar` |
|---|---|---|
| **between a tick's stages** | 1.21 | 1.45 |
| also while waiting for frames | 1.48 | 1.50 |
| never | 1.32 | 1.60 |

## Not built

- **Summing before the last frame comes.** On paper it takes a half's path from 1.0 to 0.7 ms, for a fifth more work. A third part did as much.
- **Hearing a heavy link from one copy.** The granule cells send 200 Mbit/s, and this would halve that. A failure would then stall both sides.

## Targets

| Target | Figure | Two designs |
|---|---|---|
| `mammal` keeps pace for a minute, with 1% late | 1.00 for 4 s, with 39% late, all at the start. No minute was run | three parts with wide slices: 1.00. Five, each on its own machine: 1.27 |
| `cerebellar`, the same | **missed**: 1.03, 1.07, before the changes to checkpoints and blocks | two parts: 1.03. Three, and the next zone in two: 1.30 |
| `sleep` takes 1.3 | **missed**: 2.61 | more parts: 2.71 against 3.05. One computing copy: 2.60 against 2.61 |
