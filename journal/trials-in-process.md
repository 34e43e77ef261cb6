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

## What comes next

1. Time the three jobs on a quiet machine, with `benchmarks/trials.py` and `benchmarks/peers/trials.py` on the same cores. Of the second, only `nest_evolution` has been run.
2. A vector environment cannot begin one of its trials again while the others go on.
