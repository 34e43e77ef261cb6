# Windows that are wider than a slice

## The problem

In real runs on seven threads, the uneven brains' largest modules took 1.5 to 2.3 times the thread time of one thread. The profile of a cortical area had 15% in joining, clearing and
fetching shared sums, and 12% in the kernel's wakings. Every window that spanned slices was shared. A list of those windows showed why that was dear: a strip is wide *because* its
synapses are sparse. Typical ones had work worth 1,800 events for 51,000 slots, or 540 for 131,000, and sharing costs about 0.6 ns for each slot, as much as an event.

## The design

Each slice under such a window produces all its synapses and keeps its own. A redrawn target rises with its random word, so one comparison and a compress sift a batch before any weight is
drawn, and the adding loops are as they were. A window is still shared when repeating it would cost more than its slots, which is decided in each tick. Where none is, the tick has a stage less.

Rejected on paper: lists of events from a shared stage, which keep that stage and its wakings; and narrower strips, which are part of the format.

## How it was measured

The machine had a load of 25 to 85 on 32 cores of a Zen 5, and separate runs differed by up to twice. So a build changed its policy every 8 ticks within one real run, and summed the threads' CPU time
in pieces and slices for each. With no change at all that gave 0.97 to 0.98 for a sleeping area, whose waves do not cancel out. One run each, against the policy that was kept:

| | cortical area | striatum | sleeping area, 524,000 cells | 210,000 cells |
|---|---|---|---|---|
| share every window that spans slices, as before | 1.08 | 1.32 | 1.00, 1.04 | |
| share from a quarter of the threshold on | 1.01 | 1.09 | 1.00 | |
| from three times the threshold | 1.00 | 1.00 | 0.98 | 0.98 |

Whole runs in turn, at a load of about 30, in ms a tick. These include the saved stage, and the digest below.

| | one thread | seven, before | seven, after | thread time, before | after |
|---|---|---|---|---|---|
| `region` | 0.68 to 0.85 | 0.18 to 0.22 | 0.17 to 0.19 | 0.93 to 0.97 | 0.89 to 1.00 |
| cortical area | 0.78 to 0.88 | 0.36 to 0.40 | 0.28 to 0.29 | 1.22 to 1.35 | 1.10 to 1.18 |
| striatum | 0.31 to 0.44 | 0.34 to 0.37 | 0.23 to 0.24 | 0.80 to 0.86 | 0.69 to 0.74 |
| sleeping area | 2.7 to 3.0 | 0.94 to 1.01 | 0.64 to 0.91 | 3.96 to 4.20 | 3.33 to 3.82 |
| cerebellar zone (two runs) | 2.5, 2.7 | 0.80 | 0.74 | 3.15, 3.17 | 2.96, 3.01 |
| delays 1–20 | 0.78 to 0.97 | 0.42 to 0.53 | 0.40 to 0.41 | 1.43 to 1.64 | 1.43 to 1.46 |
| fan-out 100 | 0.27 to 0.33 | 0.23 | 0.21 to 0.24 | 0.31 to 0.47 | 0.46 to 0.51 |
| 80,000 inputs each | 0.45 to 0.67 | 0.24 to 0.26 | 0.28 to 0.37 | 0.71 to 0.75 | 0.79 to 0.84 |

The last has no window that the change touches, and two profiles taken side by side had 12,700 samples before and 12,100 after.

## Two more changes

**Parts sift too.** Core-seconds for 1,200 ticks, three pairs side by side. With delays of 1 to 255 in five parts, 5.4 to 5.7 became 4.2 to 4.8, and in three parts nothing changed. With delays of 1 to 20
in three parts, 2.0 to 2.1 became 1.8 to 1.9, and in five nothing changed. The cutter already prefers the edges of strips.

**Slices hash their bands.** The digest was 0.9% of a cerebellar zone's samples on one thread, and serial. Its gain alone is below this machine's noise, and was not measured.

## What did not gain

| option | result |
|---|---|
| A burst of loads for a window's located rows, which other cores wrote | 1.03 for `region`, 1.04 for a cortical area, 1.00 for 500 projections |
| No resumption after a spike for EIF cells that are refractory, which saves an exponential and three divisions | nothing, with AVX-512 or AVX2 |
| With four slices, sharing a long window only from 8 events for each slot | nothing for a sleeping area; 0.93 for delays of 1 to 20, which lengthens their slices. Not kept |
| Eight slices in place of sixteen | faster at a fan-out of 100, and within the noise elsewhere |

## What is left

On one thread a sleeping area's adds take about 0.4 ns each and its calm EIF step 1.0 ns a cell, against floors of 0.32 and about 0.6. Noise reaches every cell in every tick, so none can be skipped
with the same bits. No kernel was changed, and on one thread `mammal`, `sleep` and a small `lab` take the same CPU time as before, within 2%, when old and new share a core.

No shape reached six times on seven threads. Waking threads is 6 to 12% of their time, and a module of one band has three stages in a row that each wait for it. A queued window that spans slices is still shared.
Letting a tick's opening and pieces go before the last tick's slices took the cortical area from 0.28 to 0.32 ms to 0.22 to 0.28 in seven pairs, and `region` from a median of 0.160 to 0.150. It changes the order
of tasks among modules, and was not tried in a paced run on a cluster.

## Wrong guesses

- That a slice waits for the rows that another core located. The processor's own prefetching seems to hide that.
- That wide windows were the busy ones.
