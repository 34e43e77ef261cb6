# Trials in the calling process

## The problem

A run for each trial took 156 to 192 ms for 500 cells, and 6 to 10 s and 470 MB for a brain of a fly's size. Nearly all of that starts nodes and saves what nobody wants.

## Options

| Question | Chosen | Others, and why not |
|---|---|---|
| what a seed changes | the noise, as in a fork at tick 0 | the wiring too, which would build the model again for each trial. A model as a variant does that |
| between trials | load the state of tick 0, and give the noise new keys | build anew: seconds for 15 million listed synapses |
| a variant | a function with a connection's methods, or a whole model | a table of parameters, which would be a third way to say what a model and an intervention already say |
| side by side | an engine for each of Python's threads | one wiring for all threads would save memory, but interventions write to the bundles |

## Figures

Single runs on an Ice Lake with a load of about 50 on 32 virtual cores, in ms for a trial, with all building included. Myelin's are from `benchmarks/trials.py`. The peers had one thread, and Brian2's compiling is not counted.

| | Myelin, 1 thread | 4 threads | NEST 3.10 | Brian2 2.9 standalone |
|---|---|---|---|---|
| a sweep of 100 models of 500 cells | 9.0 | 8.2 | 230 | 126 |
| 120 candidates on CartPole | 50 | 26 | 147 | |
| 138,000 cells and 15 million synapses, 40 seeds | 378, and 173 after the first | 179 | | 1,740 |

Python's lock limits the first two on several threads: it writes each model of the sweep, and steps the pole. Four processes of NEST would take about 37 ms for a candidate, so there the goal of twice the peer is missed.

## Processes

Two thirds of a CartPole candidate is Python's own work, so threads gained nothing. `processes=` forks the script instead. The children inherit the variants, which closures could not be pickled as.
The parent takes the variants from their generator first, since Python gives `random` a new seed in each child.

| ms for a trial | 1 thread | 4 threads | 4 processes | NEST, 1 process |
|---|---|---|---|---|
| the sweep | 4.9 | 2.3 | 2.1 | |
| CartPole | 21 | 23 | 8.6 | 86, for 90 steps against Myelin's 115 |

These too are single runs on the Ice Lake, with a load of about 35, and so only leads.

## Against the goal

The goal was twice as many trials a second as the better peer on the same cores. These are medians and ranges of three runs on an idle Zen 3, in ms for a trial, with peers and Myelin in turn.

| | 1 core | peer | times as many | 4 cores | peer | times as many |
|---|---|---|---|---|---|---|
| the sweep, against Brian2 | 3.5 (2.8 to 5.0) | 45 (44 to 57) | 13 | 1.9 (1.9 to 2.2) | 12.5 (11.6 to 12.8) | 6.6 |
| CartPole in processes, against NEST | 15.1 (14.0 to 17.3) | 48.9 (48.8 to 54.3) | 3.2 | 7.1 (6.9 to 8.1) | 18.8 (18.8 to 18.9) | 2.6 |
| CartPole on threads | | | | 19.4 (17.8 to 20.5) | | **1.0** |
| the fly's size, against Brian2 | 189 (179 to 194) | 1,931 (1,858 to 2,074) | 10 | 95 (89 to 102) | 475 (447 to 481) | 5.0 |

NEST took 129 and 36.5 for the sweep. It was not timed at the fly's size, nor Brian2 on CartPole, where a standalone program cannot step a body.
Myelin's candidates took 115 steps, and NEST's 90 on one core and 121 on four. At the fly's size Myelin fired 20,600 spikes and Brian2 23,200.

Threads were the worst gap, and slower than one thread. A step of 20 ticks computes for 55 µs, and handing Python's lock to a thread that sleeps takes longer. So a step that is expected to take under 100 µs now keeps the lock.
In single runs on a busy machine, that took four threads from 17.9 to 14.4 ms and sixteen from 25.3 to 15.8, against about 12 for one. It cannot reach the goal.
Threads that spin for their turn might, but would hold up bodies that release the lock. That was not built.

## What comes next

1. Threads could gain on small closed loops only with a Python that has no lock.
2. A vector environment cannot begin one of its trials again while the others go on.
