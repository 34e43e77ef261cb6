# Dividing a step over time and over threads

## The problem

A step began only when its last frame had come, although most of its rows were known earlier. And threads shared whole bands only. A module of one band kept
to one thread, threads that shared a wide strip each summed all of it, and spike sources were serial. On seven threads of a Zen 3, 2,000 cells with 80,000
inputs each took 0.62 ms as on one, and 255 delays took 2.8 to 3.2 ms against 2.6 on one.

## The design

Both have one answer (32a4e23). A channel's sums are integers, so any thread can sum any rows at any time into *partial sums* of its own. Joining them, with
their carries, gives the integer that one thread would have had, and only that becomes a float. `prepare` makes partial sums and stops.

The work of a window lies on one axis of estimated cost, from which threads take pieces. The estimate only sizes pieces, so a wrong one costs little. There
is no plan for a number of threads, and one thread runs the same code with one piece a window. Rejected on paper:

- Equal shares of the axis, dealt out beforehand. Cores here differ by 1.6 times from one minute to the next, and helpers start late.
- Folding finished channels into the state in `prepare`. A checkpoint between the two calls would need a second copy of the inputs, which costs as many bytes as the sums.
- Sending events to the thread that owns their target. At 8 bytes each, that moves as much as the sums do at a fan-out of 100, and more above.

## How it was measured

A build that read the cycle counter between the stages gave each stage's mean over the threads, on an idle virtual machine with 32 cores of a Zen 3. Those are
hyperthreads whose pairing the guest cannot see, so seven separate runs got only 4 to 7 times one. `engine_bench --compare` therefore lets one run, separate
runs and a shared run take turns on the same threads.

Medians and ranges of three runs at 99595e9. The last column is 2f47539, in turn with it, from separate runs on one thread and on seven that never slept.

| Model | ms on one thread | Times as fast on seven | Seven separate runs | Before |
|---|---|---|---|---|
| `region` | 1.05 | 4.3 (4.2 to 4.5) | 6.4 | 3.9 (3.5 to 4.8) |
| `EIF_cond_exp_isfa_ista` | 1.72 | 4.7 (4.7 to 5.6) | 5.8 | 3.3 (3.3 to 4.4) |
| 1.5 million cells | 4.49 | 5.5 (4.9 to 5.6) | 6.6 | 3.8 (3.7 to 5.0) |
| one band | 0.80 | 4.3 (3.9 to 4.9) | 5.7 | 1.0 (0.6 to 1.0) |
| 2,000 cells with 80,000 inputs each | 0.61 | 3.9 (3.8 to 3.9) | 5.6 | 1.0 (0.9 to 1.1) |
| delays 1–20 | 1.34 | 4.3 (3.7 to 4.6) | 6.2 | 1.7 (1.3 to 2.0) |
| delays 1–255 | 2.82 | 3.7 (3.5 to 3.8) | 5.7 | 0.9 (0.7 to 0.9) |
| 500 projections | 1.12 | 3.9 (3.5 to 5.4) | 5.8 | 2.5 (2.1 to 2.7) |
| fan-out 100 | 0.38 | 2.6 (2.5 to 3.6) | 4.4 | 2.2 (1.4 to 2.6) |
| fan-out 100, delays 1–20, queued | 0.76 | 2.6 (1.9 to 3.2) | 6.8 | 1.0 (0.8 to 1.3) |
| one band, queued | 1.04 | 3.0 (2.3 to 3.0) | 6.5 | 0.7 (0.7 to 0.7) |
| cortical area | 1.39 | 4.0 (3.3 to 4.3) | 5.3 |  |
| striatum | 0.67 | 2.8 (2.7 to 2.8) | 5.0 |  |
| cerebellar zone | 4.16 | 4.1 (3.5 to 4.7) | 4.5 |  |

The goal was 6 times, or nine tenths of the separate runs. Only the cerebellar zone has it, and `region` is no faster than before, within the ranges. On one
thread `region` took 1.05 ms (1.04 to 1.07) against 1.03 (1.02 to 1.13).

For two regions that drive each other, with one of 15 projections due at once, `prepare` takes 0.84 to 0.86 of a plain step and the rest 0.19 to 0.20. On three threads
the rest is 0.22 to 0.25. With all 15 due at once, as in `tight`, they take 0.76 to 0.78 and 0.31 to 0.34; those rows alone are 0.12.

## What each change gained

µs for each thread, on seven threads. These are single runs on different hosts, so only large differences mean anything.

| Change | Where | Before | After |
|---|---|---|---|
| Poisson counts drawn in `prepare`, as bytes (one thread) | noise in the rest of a region's step | 86 | 23 |
| | the rest, as a share of a plain step | 0.27 | 0.22 |
| A window for each channel, fixed seats and fixed slices | joining and folding, `region` | 31 to 35 | 20 to 24 |
| Routes begun by several threads | serial start, 500 projections | 85 | 30 |
| The same for 85 routes, so now only from 128 on | serial start, a cortical area | 12 on one thread | 23 |
| Wide windows always go to the same thread, and fewer lanes | idle, fan-out 100 with 20 delays | 75 to 113 | 40 |
| Others' neurons taken after 256 looks and not 1,024 (3,000) | idle, `region` | 7 (15) | 3 |

Late rows go on in the sums that were made ahead, which saves a join; that was not timed alone. Without gain: prefetching another thread's sums before joining them. Pinning the threads. A price for joining a window between a quarter and one event for each
slot; at 2 and 3 threads sat idle.

## What is left

Of `region`'s 250 µs, about 35 are serial or waiting: 7 to begin the routes, 4 for the last rows to be found, 4 idle, 10 for the last band, 3 to gather the spikes.
About 25 more go to sums that cross between cores. A band's 50 KB take about 9 µs to fetch and clear, which is more than a sparse strip takes to sum. That is why
low fan-outs and queues scale worst. Their strips are part of the format, so they cannot be narrowed to suit the threads.

A step costs about 1 µs more than it did, spread over finding rows, claiming work and opening sums. For 40 modules of 2,000 neurons on one thread that is 0.51 to 0.52 ms
a tick (once 0.86) against 0.46 to 0.47. Passing over routes with no spike under way and none arriving, without reading them, gained nothing on a busy Zen 5
(0.250 against 0.248, the best of nine runs each), and was not kept.

## Two ticks at one visit: not built

It would halve the trips that state makes to main memory. To find the most that could give, a build let all bands of all modules share one band's state in each
thread, with fixed spikes, so that state never left the cache. The full `lab`, in ms a tick, twice:

| | State as it is | No state in memory |
|---|---|---|
| 32 threads | 3.83, 3.84 | 3.60, 3.66 |
| 8 threads | 7.55, 8.61 | 6.85, 7.18 |

Half of that is 3% with all cores busy and 5 to 8% with a quarter, and a paced run could not use it without waiting a tick longer for its links. The state is
already fetched while weights are added. What makes a region cost 1.76 ms with 32 at once, against 1.05 alone, is the shared core: the adds take 1.67 times as long,
and drawing noise, which is arithmetic alone, 1.5 times.

## Wrong guesses

- That stealing neurons in small slices was free. Their state takes longer to move than to advance, and the owner then has to clear its sums.
- That a pool's index tells the thread. With more sleepers than indices it does not, so the engine seats threads by their identity.
- That a waiting thread should yield. On an overloaded machine the loop then waited a time slice for it: 6.2 ms for a step that one thread did in 1.2. It now leaves.
- That sums for every channel, kept for the whole module, would cost much. `prepare` and the rest together take 1.03 to 1.12 of a plain step.
