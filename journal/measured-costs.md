# Measuring a model's costs

## The problem

Placement and `check` took every cell to fire at 4 Hz, and priced its events with a copy of the engine's rules and constants of their own. On eight uneven
brains of 8 million neurons a module's time was wrong up to 18-fold, and four that `check` called feasible took 1.8 to 11 s a second. The copy also went stale
with every change to the engine.

All figures below are from one 32-core Zen 5 guest with a load of 30 to 60 from other work, by thread time, unless they say otherwise.

## What to run, and where

The reference is the whole model in lock-step on 8 threads, for 625 ticks (`sleep`: 8,175). The others give their total over the reference's, and in brackets the
range for single modules. These were taken before the yardstick (below), so the ranges include the machine's noise on both sides.

| | whole model | miniature at 1/20, its times scaled up | miniature's rates, then each module at full size |
|---|---|---|---|
| `lab` | 40.5 cores, 11.5 s | 1.29 (1.01-1.62), 0.6 s | 0.94 (0.51-1.51), 9.0 s |
| `mammal` | 48.4 cores, 31 s | 1.62 (0.95-4.00), 1.9 s | 0.79 (0.47-1.16), 20 s |
| `cerebellar` | 44.9 cores, 18 s | 0.90 (0.46-1.79), 0.4 s | 0.91 (0.54-1.21), 16 s |
| `sleep` at 1/8 | 7.9 cores, 19 s | 1.65 (0.73-3.02), 1.0 s | 0.78 (0.50-1.16), 6.7 s |

- **The whole model** is exact, but needs all its memory at once (5 to 6 GB for these, against at most 1.1 GB), and its time grows with the stimuli: the full
  `sleep` would take eight times the 19 s, against 17 s.
- **The miniature alone** is quick, but its rows are shorter and its state fits the cache. It says nothing of threads or memory.
- **Both together** was chosen. Its synaptic events were 0.99 to 1.00 of the reference's in all four. Most of its time goes on building modules.
- **On the cluster** was not built. It would cut a first start, which took 6 to 22 s with an 8-core client and 40 machines, to a few seconds. But `check` must work
  without running nodes, so the local trial is needed anyway, lists would have to be shipped before a placement exists, and the cache makes it a one-time cost.

A module on the bench hears its own spikes from a stand-in too. With real recurrence each level of activity would need some hundred ticks to settle; so it needs
only its spread of delays, and 9 timed ticks.

## The miniature's size

Fewer neurons share more of their inputs, and fire more. `lab` with 25,000 neurons a module gave 1.13 times the run's events with 780 kept, and 1.00 with 3,300.
The first rule, a 32nd of the model or 20,000 neurons, was therefore replaced by a square root. `lab` with 1,000 a module still gives 1.11.

## Late and slow stimuli

Time is cut at every change of drive, and each combination of drives is followed for 500 ticks in all, in order. The rest is cut out of the model and counted as
weight. `burst` takes 750 ticks in place of 10,000, and shows its peak of 17 times the mean. `sleep` has no two stretches alike, so all 8 s are simulated,
in miniature. Starting a fresh engine at each change would have been simpler, but loses what an earlier stimulus left behind.

## Noise

Forty equal regions were timed at 0.95 to 1.71 cores, even by thread time: a core's other thread comes and goes. The spread of their logarithms:

| | |
|---|---|
| as timed | 0.19 to 0.28 |
| over a hash of 1 MB timed beside each tick | 0.14 to 0.19; the hash slows only half as much as the engine |
| over a small engine timed beside each tick | 0.04 to 0.06 |

The last is used, and like modules then pool what is left. It evens out modules, and not the trial as a whole: on a busy machine all costs come out high.

How far threads shorten a tick was first taken from the wall clock. Under load that made 94% of a region serial, and the cache would have kept it. Now it is the
caller's thread time outside loops, plus the mean of the threads' times inside. That holds when helpers come late, and then errs toward too good.

## Around the engine

A wrong guess: that the engine is most of a run. With its time alone `check` gave 0.22 to 0.76 of `cpu_s`. Profiles of paced runs gave the constants in
`placement/upkeep.h`: one idle module on 3 nodes takes 0.3 cores, 40 of them 0.56, and 600 links add 0.7, on one thread at a time. With all of `lab` at 1,000
neurons on one node, that alone made the run late while every limit was under 30%, so it is now part of the messaging limit. Caches are cleared between timed ticks.

With a factor of 1.25 for sharing, runs that kept time had 0.74 to 1.09 of their `cpu_s` predicted, 0.93 on average, over 12 runs from 100 neurons to 300,000.
For that, and the table above, the factor is now 1.4. Runs that fell behind, which on this machine all larger ones did, had 0.47 to 0.73: they send 3 to 8 times
the messages. With 1.4, and a load of 35 from other work, 12 of 17 models were within 25%. The other five were at 0.51 to 0.67, and all had late ticks.
No large run has yet been compared on a quiet machine.

A module in parts is priced by shares of the whole. For a million cells with 5 inputs each, three parts took 1.8 times the whole where the shares gave 1.16.
Timing the parts themselves would mend that, but cuts follow the survey, and would miss the cache.

## The verdict

A run with a quarter to spare must be called feasible, and one that falls behind must not, so the line is at 90%. On 40 machines with a round trip of 3.5 ms and
stalling hosts, a `lab` between 75% and 90% took 1.3 s a second. So the line now falls with the survey's stolen time and the spread of its round trips.
That rule rests on this one set of machines.
