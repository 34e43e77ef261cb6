# Steps within the tick

## The problem

Of 30 published models that were tried or read, 28 use a step under 1 ms. At 1 ms the cortical microcircuit's L23E fired at 51 Hz where it should at 0.9.
The step was a literal 1 all through the engine, and a delay was one byte of ticks.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the step lives | inside the engine, for each module | A shorter tick would multiply frames, wake-ups and saved blocks by ten. A step for the whole model would make every module pay for the finest |
| A spike outside the engine | `neuron × n + step`, which ascends and keeps a range of neurons a range | With `step × size + neuron`, the engine would need no sort, but every link, part and population would be n ranges |
| A spike inside | a list of neurons for each of the *receiver's* steps, converted once as the link comes in | Converting in each route would put two clocks into delivery and learning |
| The cells' constants | time constants and capacitances are multiplied by n, in one place | An `h` in each of about 30 formulas, each of which had to keep its bits at `h` = 1 |
| Stages | the slices of inner steps are further pieces, so the pipeline did not change | Overlapping ticks gain little when nine tenths of the work is in pieces |
| Normal delays | a table of the rounded distribution, with a guide of 1,024 entries | Drawing again needs any number of random words, and a redrawn synapse has one |
| Listed delays over 255 steps | a ninth byte only in lists that need it, and a bundle for each span of 256 | Wider rows would change stored lists, and slow the queues of every model |

Only the chosen ones were built. The others were judged on paper.

## Single precision at a fine step

`v × exp(-h/tau)` rounds the factor, which is nearly 1, and the error is the same in every step. `v + (drive - v × loss)` rounds a small number instead.
This is the root mean square error in mV after 40 ms of charging, for 2,000 time constants from 10 to 30 ms, with both forms written in NumPy:

| Step, ms | The factor | The loss |
|---|---|---|
| 1 | 4.5e-6 | 1.0e-6 |
| 0.1 | 4.7e-5 | 2.6e-6 |
| 0.01 | 4.6e-4 | 7.1e-6 |

At 0.1 ms `v` also moves a tenth as far in a step, so with the factor a spike would miss NEST's step a hundred times as often as at 1 ms.
Current-based cells therefore use the loss at fine steps, and keep the factor and their bits at 1 ms. Recurrent networks of them, and of Izhikevich cells, fire
exactly NEST's spikes in the tests. Conductance cells, which both sides integrate approximately, had 508 of 509, 1,265 of 1,268 and 446 of 453 spikes in NEST's
step (`IF_cond_exp`, `IF_cond_alpha` and the EIF cell).

## What went wrong

- The lister sends every bundle through the queue kernel, also those that have a row for each delay. A uniform draw among one wait gave 0 there, but the table gave a normal delay, and the
  kernel wrote past its queues. The test that compares delivery with the listed synapses crashed at once.
- Conductance cells first kept their 4 or 12 substeps in each step. Changes then fell below the rounding of `v`, and 66 of 168 cells at 1.0001 times their rheobase never fired.
  A single substep moved the rate of the hardest regime by 1%, so there are at least two. The figures against NEST were the same with all substeps and with a tenth of them.
- Two places assumed a delay of one byte or rows of equal length, and were found only by reading: the trial's miniature of a list, and the test of whether a part can narrow a bundle.

## The time before any tuning

The machine was shared, with a load of about 42 on 32 cores, so these are rough. The microcircuit, in seconds for each simulated second, from `engine_bench`, alternately:

| Threads | Three runs | Start-up, s | MB |
|---|---|---|---|
| 1 | 2.11, 1.46, 1.60 | 0.8 to 1.1 | 55 |
| 4 | 2.66, 1.96, 2.96 | 0.4 to 0.5 | 55 |

A real run with one computing copy took 1.72 on one thread and 2.54 on four. We had expected 6 to 9, from the same network slowed tenfold, but that had a projection for each delay.
Threads lose. They meet up to three times in a step of 0.15 ms, and on a loaded machine one is often late. An idle machine was not tried.
On one thread, adding synapses is about a quarter of the time after start-up, cells a seventh, and turning sums into floats and Poisson input each a sixteenth. Most of the rest finds rows and draws their words.

Its rates over 5 s, after 0.5 s, for one seed:

| Hz | L23E | L23I | L4E | L4I | L5E | L5I | L6E | L6I |
|---|---|---|---|---|---|---|---|---|
| reference | 0.903 | 2.965 | 4.414 | 5.876 | 7.569 | 8.633 | 1.105 | 7.829 |
| Myelin | 0.888 | 2.985 | 4.406 | 5.880 | 7.806 | 8.644 | 1.116 | 7.847 |

The multi-area model as 32 modules, with delays between areas of at least 1 ms, started in 48 s on two threads and took 5.5 GB. From 300 to 400 ms it fired at 2.66 Hz, with 64 billion events
a second, and took 258 s for each second: 8 ns of a thread for each event. `myelin check` of it had not finished its trial after four minutes.

At a step of 1 ms nothing changed. `region` took 0.71, 0.84 and 0.75 in the release and 0.58, 0.79 and 0.73 now, and the full `lab` 27.6, 26.4 and 26.4 against 27.3, 26.1 and 26.7, with the same digests.

## For a faster delivery

[Rounds and buckets](rounds-and-buckets.md) came next. Which synapses a redrawn rule makes depends on the bundle's shape, though: on its strips, and on whether it is queued.
A delivery that changes that shape after a release needs a new numerics version.
