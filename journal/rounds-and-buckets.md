# A delivery for many short delays

## The problem

At 0.1 ms the microcircuit was hardly faster on several threads than on one. Its strips were as wide as a population, since a row for each of 60 delays leaves few synapses in a subrow.
So threads could not own their targets, and they met up to three times in a step, as tasks. The multi-area model looked every spike up again in each step of its delays, in a table in main memory.

## The roofline

On a free Zen 5 core an add takes 0.3 ns, drawing its word and weight 0.1, and a cell's step with its sums and Poisson input about 0.25.

| For a simulated second | Events | Cell steps | Core-seconds | On 32 hyperthreads, which do the work of about 19 |
|---|---|---|---|---|
| microcircuit | 0.97e9 | 0.77e9 | 0.6 | 0.03, and 5,000 meetings |
| `region` at 0.1 ms | 0.95e9 | 2e9 | 0.9 | |
| multi-area | 64e9 | 41e9 | 36 | 1.9. Its state, read and written every second step, is 500 GB besides |

## The design

- **Rounds.** A spike acts no sooner than its least delay, and most cells add input a step later still. The microcircuit's slices therefore meet every second step, and `region`'s once a tick.
- **Each slice has its own delivery,** and hears only spikes. Stored synapses go through a private `Delivery`, as a part's do.
- **Buckets.** A redrawn bundle has strips of one band, and its table has a source's delays in a band side by side. A spike costs one look-up for each band, which puts its subrows in buckets by step.
- **A crew.** One thread runs the whole tick, and others join its loops and stay between ticks.

Two kinds of bucket were built, and both stay, since each suits some projections. One holds each synapse as its random word. The other holds a subrow's number and size, and draws it when it is due.
The threshold is the mean size of the fullest subrow. These are the fastest twentieth of ticks in ms, on one thread of an overloaded Zen 5, before any tuning:

| | old delivery | subrows from 2 | from 8 | words only |
|---|---|---|---|---|
| microcircuit | 1.17 | 1.68 | 1.72 | 1.82 |
| its MB | 55 | 111 | 81 | 33 |
| `region` at 0.1 ms | 2.58 | 5.24 | 2.61 | 2.52 |

A ring of sums for each delay was judged only on paper: 15 MB of scattered adds for the microcircuit, and 11 GB for the multi-area model's long delays.

## What each change gained

The machine had a load of 35 to 90 on 32 cores, so these come from profiles and from the fastest ticks.

| Change | Gain |
|---|---|
| A subrow's keys are loaded as they are used, where a `Generator` spilled eleven vectors for each; vectors without a spike skip the reset. Timed together | microcircuit 1.68 to 1.01, `region` 5.24 to 2.19 |
| Buckets' ends, links and due chunks are prefetched, and the first comparison of a drawn delay has no branch | four areas of the multi-area model: 14.6 s of delivery outside the adds became about 11.6 |
| A helper moves off a core that its crew already has | helpers present, of seven: a median of 0 or 1 became 5 |
| No more threads than slices, and no prefetching into the next band | not timed on a quiet machine |

## On a quiet machine

32 virtual cores of an AMD EPYC with AVX2 only, `myelin run --copies 1 --pace off`, three runs in turn, in seconds for a simulated one. The last change above is not in them.

| | Threads | 145eb1a9 | 188f01e2 | subrows from 5 | and 32 bands |
|---|---|---|---|---|---|
| microcircuit | 1 | 3.49, 2.93, 2.99 | 3.17, 3.07, 3.02 | | |
| | 4 | 2.41, 2.02, 2.09 | 1.15, 0.93, 0.89 | 0.88 | 1.03 |
| | 8 | | 0.54 | | |
| | 16 | 2.98, 2.52, 2.50 | 0.63, 0.45, 0.49 | 0.55, 0.51, 0.50 | 0.56, 0.47, 0.44 |
| | 30 | | | | 0.87, 0.47, 0.45 |
| | 16 on 4 cores | | 1.12 | | |
| `region` at 0.1 ms | 7 | 1.70, 1.48, 1.37 | 1.38, 1.10, 1.20 | 1.33, 1.17, 1.10 | |
| `region` at 1 ms | 7 | 0.25, 0.21, 0.20 | 0.25, 0.19, 0.20 | | |
| multi-area as one module, its first 800 ms | 31 | | 15.8 | 15.7 | |

The multi-area runs began after 54 and 49 s, with the trial. A threshold of 5 is as fast as 2, and needs smaller tables.

The goals of 0.15 and 8 were missed. One thread is no faster than before: narrow bands have subrows of about six synapses, and putting and drawing those takes twice as long as the adds.
On 16 threads the same work took half as long again, and the bands are equal in cells, not in events. Not tried: bands of equal work, four short subrows in one AES vector, and one loop for sums, noise and cells.

## What failed

- **Idle helpers that yield.** On a busy machine 13 of 15 had a seat, and the leader did half the slices itself. [An earlier entry](engine-sharing-a-step.md) says as much.
- **Trusting the kernel to spread threads.** Unpinned helpers were woken onto the leader's core, did the whole round alone, and then spun there. Four threads took as long as one.
- With a load of 78, the crew was still no faster than about one thread, since a thread that loses its core in a slice holds the round up for milliseconds.

## Wrong guesses

- That a subrow would cost 7 cycles to put and draw. It was about 9 ns on a busy core, and is 4.
- That a load of 64 bytes is free if only 22 are wanted. The rest were in a line that nothing had fetched, which was a third of that loop.
- That `?:` in a binary search makes no branch. g++ made one.
